"""The HTTP server of nodes, planners and frontends: token roles, JSON errors, limits and probes."""

import asyncio
import logging
import socket
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial
from typing import Any, TypeVar, cast, get_args

import msgspec
import structlog
from aiohttp import hdrs, web
from aiohttp.http_exceptions import HttpProcessingError
from yarl import URL

from relaytree.model.credentials import InvalidTokenError, TokenRole, UnknownCredentialsError
from relaytree.model.errors import InputError, OperationError
from relaytree.model.refusal import Refusal
from relaytree.model.token_bucket import TokenBucket
from relaytree.runtime.acceptor import Acceptor
from relaytree.runtime.authorization import Authorizer, Permission
from relaytree.runtime.config import CA_CERTIFICATE_FILE, ClusterConfig, ProcessOptions, get_process_directory
from relaytree.runtime.excess_connections import ExcessConnection
from relaytree.runtime.https_certificate import ServerCertificate
from relaytree.runtime.input_limits import LIMITS_KEY, InputBudgets, InputState, LimitedConnection
from relaytree.runtime.limits import RESERVED_DESCRIPTOR_COUNT, raise_descriptor_limit
from relaytree.runtime.listeners import create_listener
from relaytree.runtime.metrics import Metrics
from relaytree.runtime.request_bodies import report_body_errors
from relaytree.runtime.request_pacer import RequestPacer
from relaytree.runtime.request_reserve import RequestReserve
from relaytree.runtime.route_budgets import RouteBudget
from relaytree.runtime.tasks import report_client_error

Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]

PERMISSION_KEY = web.RequestKey("permission", Permission)  # Set on each request to a route that has a role.
_VERIFICATION_DURATION_KEY = web.RequestKey("verification_duration_s", float)  # The CPU time of `authorize_token`.
_BODY_TIMEOUT_KEY = web.AppKey("body_timeout_s", float)
# For `get_extra_info`: a function of a `StartListening` that each request with a valid token calls.
RECORD_AUTHENTICATION_KEY = "record_authentication"
MAX_INTEGER_PARAMETER = (1 << 64) - 1
_LISTEN_BACKLOG = 4096
_MIN_UNAUTHENTICATED_COUNT = 1024  # Of connections. Beyond this and half of the limit, the oldest is closed.
_STATUS_PATH = "/v1/status"
_HEALTH = {"status": "alive"}
_METRICS_HEADERS = {"Content-Type": "text/plain; version=0.0.4; charset=utf-8"}
# Above the connection limit, this many TLS clients at a time may complete their handshake and read the refusal.
_REJECTED_HANDSHAKE_COUNT = 64
_SHUTDOWN_TIMEOUT_S = 0.25
# After an early error response the rest of the body is discarded for this long, so that the client can read the error.
_LINGERING_TIME_S = 1.0
# Requests without a valid token get this share of the time, at this estimated cost. One read can hold many.
_MAX_ANONYMOUS_SHARE, _REQUEST_DURATION_S = 0.5, 0.0002
_MAX_VIEW_ERROR_SHARE = 0.2  # For failed requests with a valid `view` token, which every viewer has.
_PACING_TIMEOUT_S = 4.0  # After this wait a request is answered, and its connection is closed to free it.
# For the handlers of each role's routes; None is that of the public ones. Only an operator or an encoder waits for
# longer than `_PACING_TIMEOUT_S`.
_MAX_HANDLER_SHARES: dict[TokenRole | None, float] = {None: 0.2, "view": 0.25, "admin": 0.3, "publish": 0.5}
_MAX_METRICS_SHARE = 0.1  # For rendering. Beyond it, a request gets the previous text.
# Any page may read a viewer's response: the credential is a token that the page supplies, never a cookie.
CORS_HEADERS = {"Access-Control-Allow-Origin": "*", "Access-Control-Expose-Headers": "*"}
_PREFLIGHT_HEADERS = {
    "Access-Control-Allow-Methods": "GET, HEAD, PATCH",
    "Access-Control-Allow-Headers": "Authorization, *",  # The wildcard does not cover Authorization.
    "Access-Control-Max-Age": "86400",
}

_Body = TypeVar("_Body")
_Result = TypeVar("_Result")
_logger = structlog.get_logger()


@dataclass(frozen=True)
class HttpLimits:
    max_connection_count: int = 16_384
    # Each role, requests without a valid token, and the probes have separate token buckets of this rate and size, so
    # that no class of clients can exhaust the budget of another.
    requests_per_s: float = 2_000
    request_burst_count: int = 20_000
    max_body_size_bytes: int = 1 << 20  # Streamed bodies are limited per frame instead.
    idle_timeout_s: float = 120


@dataclass(frozen=True)
class ListenerSettings:
    certificate: ServerCertificate | None
    max_connection_count: int
    limit_refusal: Refusal  # For further connections.
    max_excess_count: int  # Of those at a time. More wait in the listener's backlog.
    max_unauthenticated_count: int


# Takes over a listening socket: it accepts the connections, and terminates their TLS. Its result counts them.
StartListening = Callable[[socket.socket, ListenerSettings], Callable[[], int]]


class HttpError(Exception):
    """Raised by a handler to answer with `status` and the body `{"reason": ..., "message": ...}`."""

    def __init__(self, status: int, reason: str, message: str) -> None:
        message = message.encode(errors="backslashreplace").decode()  # It may quote bytes that are not UTF-8.
        super().__init__(f"HTTP {status} {reason}: {message}")
        self.status, self.reason, self.message = status, reason, message


class UnauthenticatedError(HttpError):
    """The answer 401 or 429 to a request without a valid token."""


HANDLER_ERRORS = (HttpError, InputError, OperationError)


def create_json_response(value: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), status=status, content_type="application/json")


async def read_json_body(request: web.Request, body_type: type[_Body]) -> _Body:
    try:
        async with asyncio.timeout(timeout_s := request.app[_BODY_TIMEOUT_KEY]):
            return msgspec.json.decode(await request.read(), type=body_type)
    except TimeoutError as error:
        raise HttpError(408, "request_timeout", f"the body has not arrived within {timeout_s:g} s") from error
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"invalid JSON body: {error}") from error


def parse_integer(name: str, text: str, minimum: int = 0, maximum: int = MAX_INTEGER_PARAMETER) -> int:
    """Return the value of the decimal request parameter `name`."""
    if text.isascii() and text.isdigit() and len(text) <= 20 and minimum <= int(text) <= maximum:
        return int(text)
    raise InputError(f"{name}={text[:40]!r}; expected an integer from {minimum} to {maximum}")


class HttpServer:
    """Add routes, then `start`. A handler is cancelled when its client disconnects.

    A handler may raise `HttpError`, `InputError` (400) or `OperationError` (503).
    `get_unready_reason` returns None while the process can serve requests.
    """

    def __init__(
        self,
        authorizer: Authorizer,
        get_unready_reason: Callable[[], Refusal | None],
        limits: HttpLimits = HttpLimits(),
    ) -> None:
        self.metrics = Metrics()
        self.has_expired_certificate: Callable[[], bool] = lambda: False  # `start_for_process` sets it.
        self.authorizer, self.is_revoked = authorizer, authorizer.is_revoked
        # Returns False if the process has meanwhile learned what may change the answer. It may raise another error.
        self.confirm_error: Callable[[HttpError], Awaitable[bool]] | None = None
        # Returns the permission of the open stream that a `publish` request continues. It outlasts its token.
        self.find_stream_permission: Callable[[web.Request], Permission | None] = lambda _request: None
        self._readiness_checks = [get_unready_reason]
        self._initial_status: dict[str, object] = {}
        self.limits = limits
        self._request_buckets = {
            name: _create_request_bucket(limits) for name in (*get_args(TokenRole), "srt", "unauthenticated", "public")
        }
        self.view_reserve = RequestReserve(self._request_buckets["view"])
        self._error_counts: Counter[str] = Counter()
        self._anonymous_pacer = RequestPacer(_MAX_ANONYMOUS_SHARE)
        self._anonymous_stream_pacer = RequestPacer(_MAX_ANONYMOUS_SHARE)  # Separate, so that it delays no probe.
        self._view_error_pacer = RequestPacer(_MAX_VIEW_ERROR_SHARE)
        self._handler_pacers = {role: RequestPacer(share) for role, share in _MAX_HANDLER_SHARES.items()}
        self.record_work: Callable[[float], None] = lambda _duration_s: None  # Gets the CPU time of paced handlers.
        self._metrics_pacer, self._metrics_text = RequestPacer(_MAX_METRICS_SHARE), b""
        self._rejection_log_bucket, self._unlogged_rejection_count = _create_request_bucket(limits), 0
        self._publisher_routes: set[web.AbstractRoute] = set()
        self._application = web.Application(client_max_size=limits.max_body_size_bytes)
        self._application[_BODY_TIMEOUT_KEY] = limits.idle_timeout_s
        self._cors_resources: set[web.AbstractResource | None] = set()
        self._preflight_paths: set[str] = set()
        self._application.on_response_prepare.append(self._add_cors_headers)
        self._runner = web.AppRunner(
            self._application,
            access_log=None,  # A request target can contain a token.
            logger=_create_server_logger(),
            handler_cancellation=True,
            auto_decompress=False,
            keepalive_timeout=limits.idle_timeout_s,
            lingering_time=_LINGERING_TIME_S,
            shutdown_timeout=_SHUTDOWN_TIMEOUT_S,
        )
        self._input_budgets = InputBudgets()
        self._acceptor: Acceptor | None = None
        self._count_connections: Callable[[], int] = self._count_own_connections
        for method in (hdrs.METH_GET, hdrs.METH_OPTIONS):  # HAProxy's checks default to OPTIONS.
            self.add_route(method, "/healthz", None, self._get_health)
            self.add_route(method, "/readyz", None, self._get_readiness)
        self.add_route("GET", "/metrics", None, self._get_metrics)
        self.metrics.add_gauge("http_connections", "Open HTTP connections.", lambda: self._count_connections())
        self.metrics.add_labeled_counter("http_errors", "HTTP error responses.", "reason", lambda: self._error_counts)

    def add_route(self, method: str, path: str, role: TokenRole | None, handler: Handler) -> None:
        """Serve `path` to the holders of the token of `role`, or to everybody if `role` is None.

        Public and `view` handlers of GET also receive HEAD. `view` routes allow cross-origin requests.
        """
        budget = RouteBudget(self._handler_pacers[role], role == "publish", lambda time_s: self.record_work(time_s))

        async def handle_once(request: web.Request) -> web.StreamResponse:
            self._authorize(request, role)
            try:
                await budget.wait_for_turn(_PACING_TIMEOUT_S if role in (None, "view") else None)
            except TimeoutError:
                message = f"requests to this route have waited {_PACING_TIMEOUT_S:g} s for CPU time"
                raise HttpError(429, "rate_limit", message) from None
            return await budget.run_handler(handler(request), request.get(_VERIFICATION_DURATION_KEY, 0.0))

        async def authorize_and_handle(request: web.Request) -> web.StreamResponse:
            return await self.run_until_final(lambda: handle_once(request))

        router = self._application.router
        routes = [router.add_route(method, path, authorize_and_handle)]
        if method == hdrs.METH_GET and role in (None, "view"):
            routes.append(router.add_route(hdrs.METH_HEAD, path, authorize_and_handle))
        if role == "publish":
            self._publisher_routes.update(routes)
        if role == "view":
            self.add_preflight_route(path)
            self._cors_resources.update(route.resource for route in routes)

    def add_preflight_route(self, path: str) -> None:
        if path not in self._preflight_paths:
            self._preflight_paths.add(path)
            route = self._application.router.add_route(hdrs.METH_OPTIONS, path, _answer_preflight)
            self._cors_resources.add(route.resource)

    async def run_until_final(self, handle_request: Callable[[], Awaitable[_Result]]) -> _Result:
        """Return the result of `handle_request`, which is repeated once if `confirm_error` rejects its error."""
        try:
            return await handle_request()
        except HttpError as error:
            if self.confirm_error is None or await self.confirm_error(error):
                raise
        return await handle_request()

    def add_status_route(self, handler: Handler, initial_status: dict[str, object]) -> None:
        """Serve /v1/status. While no token can be verified, its 503 also has the fields of `initial_status`."""
        self.add_route("GET", _STATUS_PATH, "admin", handler)
        self._initial_status = initial_status

    def add_readiness_check(self, get_unready_reason: Callable[[], Refusal | None]) -> None:
        self._readiness_checks.append(get_unready_reason)

    async def start(
        self, address: str, certificate: ServerCertificate | None = None, start_listening: StartListening | None = None
    ) -> int:
        """Listen on `address` (host:port) and return the port."""
        descriptor_limit = raise_descriptor_limit()
        max_connection_count = min(self.limits.max_connection_count, descriptor_limit - RESERVED_DESCRIPTOR_COUNT)
        await self._runner.setup()
        server = cast(Any, self._runner.server)  # A middleware would not cover the answer to an Expect header.
        server.request_handler = partial(self._handle_request, handler=server.request_handler)
        free_connection_count = 0  # A lower bound.

        limit_refusal = Refusal("connection_limit", f"all {max_connection_count} HTTP connections are in use")

        def create_protocol() -> asyncio.Protocol:
            nonlocal free_connection_count
            if free_connection_count <= 0:  # Counting takes time in proportion to the connections.
                free_connection_count = max_connection_count - self._count_connections()
            if free_connection_count > 0:
                free_connection_count -= 1
                return self._create_request_handler()
            return self.create_rejecting_protocol(limit_refusal)

        def get_handshake_limit() -> int:
            return max_connection_count + _REJECTED_HANDSHAKE_COUNT - self._count_connections()

        try:
            listener = create_listener(address, _LISTEN_BACKLOG)
        except OSError as error:
            raise OperationError(f"cannot listen for HTTP on {address}: {error.strerror}") from error
        port = int(listener.getsockname()[1])
        self._input_budgets.max_count = max(max_connection_count // 2, _MIN_UNAUTHENTICATED_COUNT)
        if start_listening is not None:
            counts = RESERVED_DESCRIPTOR_COUNT // 4, self._input_budgets.max_count
            settings = ListenerSettings(certificate, max_connection_count, limit_refusal, *counts)
            self._count_connections = start_listening(listener, settings)
        else:
            get_context = None if certificate is None else certificate.get_context
            self._acceptor = Acceptor(listener, self._input_budgets, create_protocol, get_context, get_handshake_limit)
        return port

    async def start_for_process(
        self, config: ClusterConfig, options: ProcessOptions, start_listening: StartListening | None = None
    ) -> int:
        """Listen on `options.http_address`, with TLS if `config.http_tls` is set, and return the port."""
        authority_pem = (options.config_directory / CA_CERTIFICATE_FILE).read_bytes()
        certificate = ServerCertificate(get_process_directory(options.config_directory, options.name), authority_pem)
        self.has_expired_certificate = certificate.is_expired
        self.metrics.add_labeled_gauge(
            "certificate_expiry_timestamp_seconds",
            "When a certificate in use ends.",
            "use",
            certificate.get_expiry_times_s,
        )
        return await self.start(options.http_address, certificate if config.http_tls else None, start_listening)

    async def close(self) -> None:
        if self._acceptor is not None:
            self._acceptor.close()
        await self._runner.cleanup()

    def create_protocol(self) -> asyncio.Protocol:
        """Return the protocol that serves the routes on one connection of a `StartListening`. Requires `start`."""
        return cast(asyncio.Protocol, LimitedConnection(self._input_budgets, self._create_request_handler()))

    def _create_request_handler(self) -> asyncio.Protocol:
        assert self._runner.server is not None
        return report_body_errors(self._runner.server())

    def create_rejecting_protocol(self, refusal: Refusal) -> asyncio.Protocol:
        """The liveness probe and the metrics are exempt, so that monitoring still sees a full process."""

        def get_answer(target: bytes) -> tuple[int, dict[str, str], bytes]:
            if target == b"/healthz":
                return 200, {"Content-Type": "application/json"}, msgspec.json.encode(_HEALTH)
            if target == b"/metrics":
                return 200, _METRICS_HEADERS, self._render_metrics()
            status, headers, body = self.encode_error(HttpError(503, refusal.reason, refusal.message))
            return status, headers | CORS_HEADERS, body

        return ExcessConnection(get_answer)

    def get_error_count(self, reason: str) -> int:
        return self._error_counts[reason]

    def authorize_token(
        self, token: str, required_role: TokenRole, channel_name: str | None, is_srt: bool = False
    ) -> Permission:
        """Count a request, and raise `HttpError` unless `token` and the rate limit permit it."""
        try:
            permission = role, _, channel, _, is_srt_only = self.authorizer.verify_token(token)
            if is_srt_only and not is_srt:
                raise InvalidTokenError("the token is valid only as an SRT stream ID")
        except UnknownCredentialsError as error:
            self._count_request("unauthenticated")
            refusal = self._find_unready_reason() or Refusal("not_ready", "the process has no current epoch")
            raise HttpError(503, refusal.reason, refusal.message) from error
        except InvalidTokenError as error:
            self._count_request("unauthenticated")
            raise UnauthenticatedError(401, "unauthorized", f"{error}; expected the {required_role} token") from error
        self._count_request("srt" if is_srt_only else role, channel_name)  # Anybody may have read a stream ID.
        if role != required_role:
            raise HttpError(403, "forbidden", f"the token has the role {role}; expected the {required_role} token")
        if channel is not None and channel_name not in (None, channel):
            raise HttpError(403, "forbidden", f"the token is valid only for channel {channel[:200]!r}")
        return permission

    async def pace_stream_error(self, verification_duration_s: float) -> bool:
        """Delay an `UnauthenticatedError` that is answered outside the routes. Return False after the timeout."""
        return await _pace_request(self._anonymous_stream_pacer, verification_duration_s)

    def encode_error(self, error: Exception) -> tuple[int, dict[str, str], bytes]:
        """Count `error`, and return the status, the headers and the body of its response."""
        status, reason, message = describe_error(error)
        self._error_counts[reason] += 1
        headers = {"Content-Type": "application/json"}
        if status == 401:
            headers[hdrs.WWW_AUTHENTICATE] = "Bearer"
        elif status in (429, 503):
            headers[hdrs.RETRY_AFTER] = "1"
        return status, headers, msgspec.json.encode(Refusal(reason, message))

    def _count_own_connections(self) -> int:
        return len(self._runner.server.connections) if self._runner.server else 0

    def _authorize(self, request: web.Request, required_role: TokenRole | None) -> None:
        if required_role is None:
            self._count_request("public")
        else:
            token = read_token(request.headers.get(hdrs.AUTHORIZATION, ""), request.rel_url)
            start_time_s = time.thread_time()
            try:
                if required_role == "publish" and (permission := self.find_stream_permission(request)) is not None:
                    self._count_request(required_role)
                else:
                    permission = self.authorize_token(token, required_role, request.match_info.get("channel"))
                request[PERMISSION_KEY] = permission
            finally:
                request[_VERIFICATION_DURATION_KEY] = duration_s = time.thread_time() - start_time_s
                if (connection := request.get_extra_info(LIMITS_KEY)) is not None:
                    connection.record_work(duration_s)
            if (record_authentication := request.get_extra_info(RECORD_AUTHENTICATION_KEY)) is not None:
                record_authentication()
            if connection is not None:
                is_trusted = required_role != "view"  # Every viewer has that token.
                connection.set_state(InputState.AUTHENTICATED if is_trusted else InputState.UNAUTHENTICATED)

    def _count_request(self, client_class: str, channel_name: str | None = None) -> None:
        bucket, now_s = self._request_buckets[client_class], time.monotonic()
        if client_class == "view":
            token_count = self.view_reserve.count_available_tokens(channel_name, now_s)
        else:
            token_count = bucket.refill_tokens(now_s)
        if token_count < 1:
            limit = f"{self.limits.requests_per_s:g} requests per second after a burst of {bucket.capacity}"
            error_type = UnauthenticatedError if client_class == "unauthenticated" else HttpError
            raise error_type(429, "rate_limit", f"the request rate exceeds {limit}")
        bucket.tokens -= 1

    async def _handle_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """A connection's next request waits for this answer, and even a 429 takes CPU time."""
        response = await self._convert_errors(request, handler)
        if has_unread_body := not request.content.is_eof():
            response.force_close()
        if PERMISSION_KEY not in request:
            await _pace_response(self._anonymous_pacer, request, response)
        elif request[PERMISSION_KEY].role == "view" and response.status >= 400:
            await _pace_response(self._view_error_pacer, request, response)
        elif (connection := request.get_extra_info(LIMITS_KEY)) is not None:
            connection.refund_request()
        if has_unread_body and request.transport is not None:  # A TLS shutdown would wait for a client that only sends.
            asyncio.get_running_loop().call_later(_LINGERING_TIME_S, request.transport.abort)
        return response

    async def _convert_errors(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        allow_header: dict[str, str] = {}
        has_epoch = True
        try:
            return await handler(request)
        except (*HANDLER_ERRORS, web.RequestPayloadError, HttpProcessingError) as error:
            status, reason, message = describe_error(error)
            has_epoch = not isinstance(error.__cause__, UnknownCredentialsError)
        except web.HTTPError as error:
            status, reason = error.status, error.reason.lower().replace(" ", "_")
            message = f"{request.method} {request.path[:200]}: {error.text}"
            allow_header = {name: error.headers[name] for name in (hdrs.ALLOW,) if name in error.headers}
        except ConnectionError:
            raise
        except Exception as error:
            report_client_error("request_failed", error)
            status, reason, message = (
                500,
                "internal_server_error",
                "the request has failed; the process's log has details",
            )
        _, headers, body = self.encode_error(HttpError(status, reason, message))
        if not has_epoch and request.path == _STATUS_PATH:
            body = msgspec.json.encode({"reason": reason, "message": message} | self._initial_status)
        response = web.Response(status=status, headers=headers | allow_header, body=body)
        if request.match_info.route in self._publisher_routes:
            self._log_rejected_publisher(request, status, Refusal(reason, message))
        return response

    def _log_rejected_publisher(self, request: web.Request, status: int, refusal: Refusal) -> None:
        """A flood must not fill the log, so answers 429 above the request rate limit are only counted."""
        if status == 429:
            if self._rejection_log_bucket.refill_tokens(time.monotonic()) < 1:
                self._unlogged_rejection_count += 1
                return
            self._rejection_log_bucket.tokens -= 1
        _logger.warning(
            "publisher_rejected",
            channel=request.match_info["channel"][:200],
            peer=request.remote,
            status=status,
            reason=refusal.reason,
            error=refusal.message,
            unlogged_count=self._unlogged_rejection_count,
        )
        self._unlogged_rejection_count = 0

    async def _add_cors_headers(self, request: web.Request, response: web.StreamResponse) -> None:
        if request.match_info.route.resource in self._cors_resources:
            response.headers.update(CORS_HEADERS)

    async def _get_health(self, request: web.Request) -> web.Response:
        return create_json_response(_HEALTH)

    def _find_unready_reason(self) -> Refusal | None:
        return next(filter(None, (get_reason() for get_reason in self._readiness_checks)), None)

    async def _get_readiness(self, request: web.Request) -> web.Response:
        refusal = self._find_unready_reason()
        if refusal is None:
            return create_json_response({"status": "ready"})
        response = create_json_response(refusal, 503)
        response.headers[hdrs.RETRY_AFTER] = "1"
        return response

    async def _get_metrics(self, request: web.Request) -> web.Response:
        return web.Response(body=self._render_metrics(), headers=_METRICS_HEADERS)

    def _render_metrics(self) -> bytes:
        if self._metrics_pacer.has_budget():
            start_time_s = time.thread_time()
            self._metrics_text = self.metrics.render_text()
            self._metrics_pacer.record_work(time.thread_time() - start_time_s)
        return self._metrics_text


def read_token(authorization_header: str, url: URL) -> str:
    scheme, _, credentials = authorization_header.partition(" ")
    return credentials.strip() if scheme.lower() == "bearer" else url.query.get("token", "")


async def _pace_response(pacer: RequestPacer, request: web.Request, response: web.StreamResponse) -> None:
    if not await _pace_request(pacer, request.get(_VERIFICATION_DURATION_KEY, 0.0)):
        response.force_close()


async def _pace_request(pacer: RequestPacer, verification_duration_s: float) -> bool:
    """Charge a request to `pacer`. Return False if that has no budget within `_PACING_TIMEOUT_S`."""
    try:
        async with asyncio.timeout(_PACING_TIMEOUT_S):
            await pacer.wait_for_budget()
    except TimeoutError:
        return False
    pacer.record_work(_REQUEST_DURATION_S + verification_duration_s)
    return True


def describe_error(error: Exception) -> tuple[int, str, str]:
    """Return the status, the reason and the message."""
    if not isinstance(error, HttpError):
        status, reason = (503, "unavailable") if isinstance(error, OperationError) else (400, "bad_request")
        error = HttpError(status, reason, str(error))
    return error.status, error.reason, error.message


async def _answer_preflight(request: web.Request) -> web.Response:
    return web.Response(status=204, headers=_PREFLIGHT_HEADERS)


def _create_request_bucket(limits: HttpLimits) -> TokenBucket:
    bucket = TokenBucket(time.monotonic(), limits.request_burst_count)
    bucket.rate = limits.requests_per_s
    return bucket


def _is_loggable(record: logging.LogRecord) -> bool:
    """Drop clients' errors. The report of a malformed request quotes a line of it, which can contain a token."""
    client_errors = (HttpProcessingError, web.RequestPayloadError, ConnectionResetError)
    return not (record.exc_info and isinstance(record.exc_info[1], client_errors))


def _create_server_logger() -> logging.Logger:
    logger = logging.getLogger(__name__)
    logger.addFilter(_is_loggable)
    return logger

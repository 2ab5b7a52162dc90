"""`relaytree token rotate`, `issue` and `list`."""

import time
from datetime import UTC, datetime
from enum import StrEnum
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from relaytree.cli.admin_client import AdminClient, ConfigDirectory, JsonFlag, LocalStateDirectory
from relaytree.cli.admin_output import print_json, print_records
from relaytree.controller.admin.credentials import MAX_OVERLAP_S, Rotation
from relaytree.model.credentials import Credential
from relaytree.model.errors import InputError
from relaytree.runtime import identity
from relaytree.runtime.config import SIGNING_KEY_FILE, TOKENS_FILE, hash_token, load_tokens
from relaytree.runtime.private_files import lock_directory, write_private_file
from relaytree.runtime.signed_tokens import (
    AUDIENCE,
    SRT_AUDIENCE,
    Claims,
    encode_public_key,
    normalize_public_key,
    sign_token,
)

command = typer.Typer(help="Issue signed tokens, and replace tokens and signing keys.", no_args_is_help=True)


class Kind(StrEnum):
    ADMIN = "admin"
    PUBLISH = "publish"
    VIEW = "view"
    KEY = "key"


class SignedRole(StrEnum):
    PUBLISH = "publish"
    VIEW = "view"


@command.command("rotate")
def rotate_credential(
    kind: Annotated[Kind, typer.Argument(help="One of the three tokens, or the key of signed tokens.")],
    overlap_s: Annotated[int, typer.Option(min=0, max=MAX_OVERLAP_S, help="How long earlier ones stay valid.")] = 3600,
    public_key: Annotated[
        Path | None, typer.Option(help="With `key`: the PEM file of your own issuer.", show_default="a new key pair")
    ] = None,
    config_directory: ConfigDirectory = None,
    state_directory: LocalStateDirectory = None,
    is_json: JsonFlag = False,
) -> None:
    """Replace a token or the signing key on the running cluster. Only --overlap-s 0 ends open streams."""
    client = AdminClient(config_directory, state_directory)
    directory, token, key = client.config_directory, identity.generate_token(), identity.generate_key()
    if kind != Kind.KEY and public_key is not None:
        raise InputError(f"--public-key applies to `key`, not to `{kind}`")
    if public_key is not None:
        value = normalize_public_key(public_key.read_text("utf-8-sig", errors="replace"))
    else:
        value = encode_public_key(key.public_key()) if kind == Kind.KEY else hash_token(token)
    secret_path = None if public_key else directory / (SIGNING_KEY_FILE if kind == Kind.KEY else TOKENS_FILE)
    # The stored secret is valid at every step, so an interrupted rotation can be repeated.
    with lock_directory(directory):
        _save_rotation(directory, kind, Rotation(value, overlap_s, is_staged=True))
        if kind != Kind.KEY:
            identity.write_tokens(directory, msgspec.structs.replace(load_tokens(directory), **{kind.value: token}))
        elif secret_path is None:
            (directory / SIGNING_KEY_FILE).unlink(missing_ok=True)
        else:
            write_private_file(secret_path, identity.encode_key(key))
        epoch = _save_rotation(directory, kind, Rotation(value, overlap_s))
    if is_json:
        print_json({"epoch": epoch, "secret_path": secret_path and str(secret_path)})
    else:
        print(f"Saved as epoch {epoch}. Earlier `{kind}` credentials end within {overlap_s} s.")
        print(f"The new secret is in {secret_path}." if secret_path else "Your issuer now signs the tokens.")


def _save_rotation(directory: Path, kind: Kind, rotation: Rotation) -> int:
    """Return the epoch. config.json gets the resulting credentials, so that `restore` cannot undo the rotation."""
    result = AdminClient(directory, None).fetch_json("PUT", "credentials", kind, body=msgspec.to_builtins(rotation))
    identity.write_credentials(directory, msgspec.convert(result["credentials"], tuple[Credential, ...]))
    return int(result["epoch"])


@command.command("issue")
def issue_token(
    role: SignedRole,
    channel: Annotated[str | None, typer.Option(show_default="every channel")] = None,
    lifetime_s: Annotated[int, typer.Option(min=1)] = 3600,
    viewers: Annotated[int, typer.Option(min=1, help="The most viewers that one subscription stands for.")] = 1,
    is_srt: Annotated[bool, typer.Option("--srt", help="For a publisher's SRT stream ID; HTTP rejects it.")] = False,
    config_directory: ConfigDirectory = None,
    state_directory: LocalStateDirectory = None,
) -> None:
    """Print a signed, expiring token."""
    if is_srt and (role != SignedRole.PUBLISH or channel is None):
        raise InputError("--srt requires the role `publish` and --channel")
    key_path = AdminClient(config_directory, state_directory).config_directory / SIGNING_KEY_FILE
    if not key_path.exists():
        raise InputError(f"{key_path} does not exist; create it with `relaytree token rotate key`")
    claims = {"role": role.value, "exp": int(time.time()) + lifetime_s, "channel": channel, "viewers": viewers}
    claims["aud"] = SRT_AUDIENCE if is_srt else AUDIENCE
    print(sign_token(msgspec.convert(claims, Claims), key_path.read_bytes()))


@command.command("list")
def list_credentials(
    config_directory: ConfigDirectory = None, state_directory: LocalStateDirectory = None, is_json: JsonFlag = False
) -> None:
    """Show the tokens and keys that are valid, and when each ends."""
    result = AdminClient(config_directory, state_directory).fetch_json("GET", "credentials")
    if is_json:
        print_json(result)
        return
    rows = []
    for credential in result["credentials"]:
        kind, value, expiry_time_s = credential["kind"], credential["value"], credential["expiry_time_s"]
        expiry = f"{datetime.fromtimestamp(expiry_time_s, UTC):%Y-%m-%dT%H:%M:%SZ}" if expiry_time_s else "current"
        rows.append({"kind": kind, "sha256": (hash_token(value) if kind == "key" else value)[:16], "expiry": expiry})
    print_records(rows)

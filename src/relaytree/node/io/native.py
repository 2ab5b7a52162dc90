"""The functions of libc and libcrypto that compiled code calls.

Kernels refer to each function by a symbol, so their machine code can be cached. Pointers are passed as integers.
"""

import ctypes
import platform
import ssl  # noqa: F401  It loads the interpreter's own libcrypto, which is then found by its name.
from typing import Any

import llvmlite.binding  # type: ignore[import-untyped]
from numba import types

_CRYPTO_LIBRARY_NAMES = "libcrypto.so.4", "libcrypto.so.3", "libcrypto.so.1.1"
# The size of `struct epoll_event`, and the offset of its descriptor, in 32-bit integers. Only x86 packs it.
EPOLL_EVENT_LENGTH, EPOLL_DESCRIPTOR_INDEX = (3, 1) if platform.machine() == "x86_64" else (4, 2)
_SYMBOL_PREFIX = "relaytree_"
_int, _word = types.int32, types.intp


def _load_crypto_library() -> ctypes.CDLL:
    errors = []
    for name in _CRYPTO_LIBRARY_NAMES:
        try:
            return ctypes.CDLL(name)
        except OSError as error:
            errors.append(str(error))
    raise ImportError(f"a node requires OpenSSL's shared library: {'; '.join(errors)}")


libc, libcrypto = ctypes.CDLL(None), _load_crypto_library()


def bind_function(name: str, address: int | None) -> None:
    """Make the kernels that are imported from now on call the function at `address` for `name`."""
    llvmlite.binding.add_symbol(_SYMBOL_PREFIX + name, address)


def _declare_function(library: ctypes.CDLL, name: str, signature: Any) -> Any:
    bind_function(name, ctypes.cast(library[name], ctypes.c_void_p).value)
    return types.ExternalFunction(_SYMBOL_PREFIX + name, signature)


clock_gettime = _declare_function(libc, "clock_gettime", _int(_int, _word))
epoll_wait = _declare_function(libc, "epoll_wait", _int(_int, _word, _int, _int))
errno_location = _declare_function(libc, "__errno_location", types.CPointer(_int)())  # type: ignore[no-untyped-call]
getsockopt = _declare_function(libc, "getsockopt", _int(_int, _int, _int, _word, _word))
memmove = _declare_function(libc, "memmove", _word(_word, _word, _word))
pthread_mutex_lock = _declare_function(libc, "pthread_mutex_lock", _int(_word))
pthread_mutex_unlock = _declare_function(libc, "pthread_mutex_unlock", _int(_word))
recv = _declare_function(libc, "recv", _word(_int, _word, _word, _int))
recvmmsg = _declare_function(libc, "recvmmsg", _int(_int, _word, _int, _int, _word))
sem_post = _declare_function(libc, "sem_post", _int(_word))
sem_wait = _declare_function(libc, "sem_wait", _int(_word))
send = _declare_function(libc, "send", _word(_int, _word, _word, _int))
splice = _declare_function(libc, "splice", _word(_int, _word, _int, _word, _word, _int))
vmsplice = _declare_function(libc, "vmsplice", _word(_int, _word, _word, _int))
writev = _declare_function(libc, "writev", _word(_int, _word, _int))

compute_hmac = _declare_function(libcrypto, "HMAC", _word(_word, _word, _int, _word, _word, _word, _word))
control_cipher = _declare_function(libcrypto, "EVP_CIPHER_CTX_ctrl", _int(_word, _int, _int, _word))
finish_cipher = _declare_function(libcrypto, "EVP_CipherFinal_ex", _int(_word, _word, _word))
initialize_cipher = _declare_function(libcrypto, "EVP_CipherInit_ex", _int(_word, _word, _word, _word, _word, _int))
update_cipher = _declare_function(libcrypto, "EVP_CipherUpdate", _int(_word, _word, _word, _word, _int))

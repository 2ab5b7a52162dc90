"""Names from scenario files as names of files."""

import hashlib
import re
from urllib.parse import quote

MAX_FILE_NAME_LENGTH = 200  # Leaves room for a suffix within the 255 bytes of Linux file systems.


def encode_file_name(name: str) -> str:
    # A leading dot is escaped too, so that a node called ".." stays inside the directory.
    file_name = re.sub(r"^\.", "%2E", quote(name, safe=""))
    return file_name if len(file_name) <= MAX_FILE_NAME_LENGTH else hashlib.sha256(name.encode()).hexdigest()

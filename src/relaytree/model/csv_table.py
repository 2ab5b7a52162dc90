"""A CSV file as typed columns. Every error names the file, line, column and cause."""

import csv
import io
import itertools
import math
import re
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, NoReturn, TypeVar, cast

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
from numpy.typing import NDArray

from relaytree.model.errors import InputError

MAX_FILE_SIZE_BYTES = 1 << 30  # After decompression.
MAX_NAME_LENGTH = 100
_READ_SIZE_BYTES = 1 << 20  # pyarrow allocates the requested size of each read.
_HEADER_SEARCH_LINE_COUNT = 20
_NUMBER_PATTERN = r"^[+-]?(\d+\.?\d*|\.\d+)([eE][+-]?\d+)?$"
_AMBIGUOUS_NUMBER_PATTERN = r"^[1-9]\d{0,2}[.,]\d{3}$"
_CONTROL_CHARACTER_PATTERN = re.compile(r"[\x00-\x1f\x7f-\x9f]")
_LIST_DESCRIPTION = "numbers that are separated by spaces, such as 1000 2500"
_FORMULA_PREFIXES = ("=", "+", "-", "@")
_Keyword = TypeVar("_Keyword", bound=str)


def escape_cell(value: object) -> object:
    """Prefix an apostrophe to text that a spreadsheet would evaluate. CsvTable removes it again."""
    return f"'{value}" if isinstance(value, str) and value.startswith(_FORMULA_PREFIXES) else value


class CsvTable:
    """The non-empty rows below the header of `path`, with surrounding spaces removed from each value."""

    def __init__(self, path: Path, required_columns: Sequence[str], optional_columns: Sequence[str] = ()) -> None:
        self.path = path
        self._content = _read_content(path)
        self._header_line, self._delimiter, self._header = self._find_header(required_columns)
        for column in (*required_columns, *optional_columns):
            if self._header.count(column) > 1:
                raise InputError(f"{path}:{self._header_line}: column {column!r} occurs more than once in the header")
        self._rows = self._parse_rows()
        self.row_count: int = self._rows.num_rows

    def get_texts(self, column: str) -> list[str]:
        texts: list[str] = self._get_column(column).to_pylist()
        return texts

    def get_optional_names(self, column: str) -> list[str | None]:
        names = self.get_texts(column)
        self.require(column, [len(name) <= MAX_NAME_LENGTH for name in names], f"over {MAX_NAME_LENGTH} characters")
        self.require(column, [not _CONTROL_CHARACTER_PATTERN.search(name) for name in names], "has a control character")
        return [name or None for name in names]

    def get_unique_names(self, column: str) -> list[str]:
        self.require(column, [name is not None for name in self.get_optional_names(column)], "expected a name")
        names = self.get_texts(column)
        self.require_unique(column, names, "duplicate name")
        return names

    def get_indexes(self, column: str, names: Sequence[str], description: str) -> NDArray[np.int32]:
        """Return each value's index in `names`. `description` says in an error what the names are."""
        indexes = pc.index_in(self._get_column(column), value_set=pa.array(names, pa.string()))
        self.require(column, pc.is_valid(indexes), f"expected {description}")
        return np.asarray(indexes, np.int32)

    def get_keywords(self, column: str, keywords: Sequence[_Keyword]) -> list[_Keyword]:
        """Return each value as one of the lower-case `keywords`; spreadsheets capitalize what is typed."""
        texts = [text.lower() for text in self.get_texts(column)]
        self.require(column, [text in keywords for text in texts], f"expected one of {', '.join(keywords)}")
        return cast(list[_Keyword], texts)

    def get_numbers(
        self, column: str, minimum: float, maximum: float, default: float | None = None
    ) -> NDArray[np.float64]:
        """Return the values of `column`. Without a `default`, an empty value is an error."""
        return self._convert_numbers(column, self._get_column(column), minimum, maximum, default)

    def get_number_lists(self, column: str, minimum: float, maximum: float, max_count: int) -> list[list[float]]:
        """Return the numbers of each value of `column`, which are separated by spaces."""
        rows = [text.split() for text in self.get_texts(column)]
        self.require(column, [len(row) <= max_count for row in rows], f"expected at most {max_count} numbers")
        numbers = np.empty((self.row_count, max(map(len, rows), default=0)))
        for index in range(numbers.shape[1]):
            texts = pa.array([row[index] if index < len(row) else "" for row in rows])
            numbers[:, index] = self._convert_numbers(column, texts, minimum, maximum, math.nan, _LIST_DESCRIPTION)
        return [values[: len(row)] for values, row in zip(numbers.tolist(), rows, strict=True)]

    def _convert_numbers(
        self,
        column: str,
        texts: Any,
        minimum: float,
        maximum: float,
        default: float | None,
        description: str = "a number such as 1234.5",
    ) -> NDArray[np.float64]:
        if self._delimiter != ",":
            # Spreadsheets that separate fields by semicolons or tabs may also write decimal commas.
            if maximum >= 1000:
                is_ambiguous = pc.match_substring_regex(texts, _AMBIGUOUS_NUMBER_PATTERN)
                cause = "ambiguous separator; write thousands without one, or append 0 to a decimal fraction"
                self.require(column, pc.invert(is_ambiguous), cause)
            texts = pc.replace_substring(texts, ",", ".")
        is_default = np.asarray(pc.equal(texts, "")) & (default is not None)
        is_number = pc.match_substring_regex(texts, _NUMBER_PATTERN)
        self.require(column, np.asarray(is_number) | is_default, f"expected {description}")
        numbers = np.asarray(pc.cast(pc.if_else(is_number, texts, "nan"), pa.float64()))
        is_in_range = (numbers >= minimum) & (numbers <= maximum)
        self.require(column, is_in_range | is_default, f"expected a number from {minimum:.10g} to {maximum:.10g}")
        return numbers if default is None else np.where(is_default, default, numbers)

    def get_integers(self, column: str, minimum: int, maximum: int, default: int | None = None) -> NDArray[np.int64]:
        numbers = self.get_numbers(column, minimum, maximum, default)
        self.require(column, numbers % 1 == 0, "expected an integer")
        return numbers.astype(np.int64)

    def get_optional_numbers(self, column: str, minimum: float, maximum: float) -> list[float | None]:
        numbers = self.get_numbers(column, minimum, maximum, math.nan).tolist()
        return [None if math.isnan(number) else number for number in numbers]

    def require(self, column: str, is_valid: Any, cause: str) -> None:
        """Raise InputError for the first row whose element of `is_valid` is false."""
        invalid_rows = np.flatnonzero(~np.asarray(is_valid, bool))
        if len(invalid_rows):
            self._raise_error(int(invalid_rows[0]), column, cause)

    def require_unique(self, column: str, keys: Sequence[object], cause: str) -> None:
        first_rows: dict[object, int] = {}
        for row, key in enumerate(keys):
            if first_rows.setdefault(key, row) != row:
                self._raise_error(row, column, f"{cause}, first on line {self._find_line(first_rows[key])}")

    def require_row_count(self, minimum: int, maximum: int) -> None:
        if not minimum <= self.row_count <= maximum:
            raise InputError(f"{self.path}: has {self.row_count} rows; expected {minimum} to {maximum}")

    def reject_confidential_value(self, row: int, column: str, cause: str) -> NoReturn:
        """The error omits the value, because the planner logs the errors of `apply`."""
        raise InputError(f"{self.path}:{self._find_line(row)}: column {column!r} is invalid: {cause}")

    def _raise_error(self, row: int, column: str, cause: str) -> NoReturn:
        value = self._get_column(column)[row].as_py()[: 2 * MAX_NAME_LENGTH]
        raise InputError(f"{self.path}:{self._find_line(row)}: column {column!r} has value {value!r}: {cause}")

    def _get_column(self, column: str) -> Any:
        if column not in self._header:
            return pa.repeat("", self.row_count)
        return self._rows.column(self._header.index(column))

    def _open_text(self) -> io.TextIOWrapper:
        return io.TextIOWrapper(io.BytesIO(self._content), encoding="utf-8-sig", newline="")

    def _find_header(self, required_columns: Sequence[str]) -> tuple[int, str, list[str]]:
        """Return the line number, delimiter and column names of the line that has the most `required_columns`."""
        lines = list(itertools.islice(self._open_text(), _HEADER_SEARCH_LINE_COUNT)) or [""]
        candidates = [
            (line_number, delimiter, [_normalize_header(name) for name in line.split(delimiter)])
            for line_number, line in enumerate(lines, 1)
            for delimiter in ",;\t"
        ]
        line_number, delimiter, header = max(candidates, key=lambda item: len({*required_columns} & {*item[2]}))
        for column in required_columns:
            if column not in header:
                expected = ", ".join(required_columns)
                raise InputError(f"{self.path}:{line_number}: column {column!r} is missing; expected {expected}")
        _, names = next(self._iterate_rows(line_number - 1, delimiter))
        return line_number, delimiter, [_normalize_header(name) for name in names]

    def _parse_rows(self) -> Any:
        names = [str(index) for index in range(len(self._header))]
        # A thread of pyarrow that releases a Python object while the interpreter exits aborts the process. So pyarrow
        # owns the buffer that its I/O thread reads, and only this thread holds `invalid_row_handler`.
        buffer = pa.BufferOutputStream()
        buffer.writelines((self._content, b"\n"))
        try:
            table = pyarrow.csv.read_csv(
                buffer.getvalue(),
                pyarrow.csv.ReadOptions(use_threads=False, skip_rows=self._header_line - 1, column_names=names),
                pyarrow.csv.ParseOptions(
                    delimiter=self._delimiter,
                    newlines_in_values=b'"' in self._content,
                    invalid_row_handler=lambda row: "error" if row.text.strip(" \t,;") else "skip",
                ),
                pyarrow.csv.ConvertOptions(column_types=dict.fromkeys(names, pa.string())),
            ).slice(1)
        except pa.ArrowInvalid as error:
            for line_number, fields in self._iterate_rows(self._header_line, self._delimiter):
                if len(fields) != len(names):
                    cause = f"has {len(fields)} fields; expected {len(names)}: {', '.join(self._header)}"
                    raise InputError(f"{self.path}:{line_number}: {cause}") from error
            raise InputError(f"{self.path}: {error}") from error
        columns = [pc.utf8_trim_whitespace(column) for column in table.columns]
        if b"'" in self._content:
            escape_pattern = f"^'([{re.escape(''.join(_FORMULA_PREFIXES))}])"
            columns = [pc.replace_substring_regex(column, escape_pattern, r"\1") for column in columns]
        is_used = np.any([np.asarray(pc.not_equal(column, "")) for column in columns], axis=0)
        return pa.table(columns, names=names).filter(is_used)

    def _find_line(self, row: int) -> int:
        return next(itertools.islice(self._iterate_rows(self._header_line, self._delimiter), row, None))[0]

    def _iterate_rows(self, skipped_line_count: int, delimiter: str) -> Iterator[tuple[int, list[str]]]:
        """Yield the line number and fields of each non-empty row. pyarrow does not report line numbers."""
        reader = csv.reader(itertools.islice(self._open_text(), skipped_line_count, None), delimiter=delimiter)
        try:
            for fields in reader:
                if any(field.strip() for field in fields):
                    yield skipped_line_count + reader.line_num, fields
        except csv.Error as error:
            raise InputError(f"{self.path}:{skipped_line_count + reader.line_num}: {error}") from error


def _normalize_header(name: str) -> str:
    """Turn `Delay bound (ms)` into `delay_bound_ms`, so that an optional column is not ignored for its spelling."""
    return re.sub(r"\W+", "_", name.lower()).strip("_")


def _read_content(path: Path) -> bytes:
    """Return the decompressed content of `path`, which is valid UTF-8."""
    buffer = io.BytesIO()
    try:
        with pa.input_stream(path) as stream:
            while buffer.tell() <= MAX_FILE_SIZE_BYTES and (block := stream.read(_READ_SIZE_BYTES)):
                buffer.write(block)
    except OSError as error:
        raise InputError(f"{path}: cannot be read: {error}") from error
    if len(content := buffer.getvalue()) > MAX_FILE_SIZE_BYTES:
        raise InputError(f"{path}: is larger than the limit of {MAX_FILE_SIZE_BYTES} bytes")
    try:
        content.decode()
    except UnicodeDecodeError as error:
        line_number = content.count(b"\n", 0, error.start) + 1
        raise InputError(f"{path}:{line_number}: is not UTF-8 text; save the file as CSV UTF-8") from error
    return content

"""A CSV file as typed columns. Every error names the file, line, column and cause."""

import codecs
import csv
import io
import itertools
import math
import re
from collections import deque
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
_MAX_LINE_LENGTH = 1 << 17  # The limit of the `csv` module for one value.
_READ_SIZE_BYTES = 1 << 20  # pyarrow allocates the requested size of each read.
_HEADER_SEARCH_LINE_COUNT = 20
_NUMBER_PATTERN = r"^[+-]?(\d+\.?\d*|\.\d+)([eE][+-]?\d+)?$"
_AMBIGUOUS_NUMBER_PATTERN = r"^[+-]?[1-9]\d{0,2}[.,]\d{3}$"
# In a list, `10,25` and `1000,2500` can be two numbers, and `1 050` can be one.
_AMBIGUOUS_LIST_PATTERN = re.compile(r"\b[1-9]\d?,[1-9]\d|[1-9]\d*,[1-9]\d\d|\d 0\d\d\b")
_UNIT_PATTERN = re.compile(
    r"(_in)?_(m?s|h|d|(m?sec|(milli)?second|min|minute|hr|hour|day|week|month|year)s?"
    r"|[kmgt]?bps|[kmgt]b(its?)?(_s|_sec)?)$"
)
_BRACKETS_PATTERN = re.compile(r"[(\[].*")  # A unit in brackets can have any name.
_CONTROL_CHARACTER_PATTERN = re.compile(r"[\x00-\x1f\x7f-\x9f]")
_LIST_DESCRIPTION = "numbers that are separated by spaces, such as 1000 2500"
_QUOTE_ADVICE = 'close or remove the quotation mark, or write a single one as """"'
_END_LINE = "\ud800"  # Follows the last line. No UTF-8 text contains a surrogate.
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
        self._columns = {column.replace("_", ""): column for column in (*required_columns, *optional_columns)}
        self._header_line, self._delimiter, names = self._find_header(required_columns)
        self._header = [self._normalize_header(name) for name in names]
        self._check_header(names)
        self._check_title_rows(required_columns)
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
        cells = self.get_texts(column)
        rows = [re.findall(r"\S+", cell, re.ASCII) for cell in cells]  # A no-break space separates thousands.
        is_unambiguous = [not _AMBIGUOUS_LIST_PATTERN.search(cell) for cell in cells]
        self.require(column, is_unambiguous, f"expected {_LIST_DESCRIPTION}, with a point in a decimal fraction")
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

    def replace_numbers(self, column: str, numbers: Sequence[float]) -> None:
        """Write the file with one of `numbers` for each row in `column`, and with its other values and title rows."""
        # A fourth decimal digit keeps a number from matching `_AMBIGUOUS_NUMBER_PATTERN`.
        texts = [re.sub(r"\.\d{3}$", r"\g<0>0", str(number).removesuffix(".0")) for number in numbers]
        header, *rows = (fields for _, fields in self._iterate_rows(self._header_line - 1, self._delimiter))
        index = [*self._header, column].index(column)
        for fields, text in zip([header, *rows], [[*header, column][index], *texts], strict=True):
            fields[index : index + 1] = [text]
        output = io.StringIO()
        output.writelines(itertools.islice(self._iterate_lines(), self._header_line - 1))
        terminator = "\r\n" if b"\r" in self._content else "\n"
        csv.writer(output, delimiter=self._delimiter, lineterminator=terminator).writerows([header, *rows])
        with pa.output_stream(self.path) as stream:
            stream.write(codecs.BOM_UTF8 * self._content.startswith(codecs.BOM_UTF8) + output.getvalue().encode())

    def _raise_error(self, row: int, column: str, cause: str) -> NoReturn:
        value = self._get_column(column)[row].as_py()[: 2 * MAX_NAME_LENGTH]
        raise InputError(f"{self.path}:{self._find_line(row)}: column {column!r} has value {value!r}: {cause}")

    def _get_column(self, column: str) -> Any:
        if column not in self._header:
            return pa.repeat("", self.row_count)
        return self._rows.column(self._header.index(column))

    def _iterate_lines(self) -> Iterator[str]:
        text, line_number = io.TextIOWrapper(io.BytesIO(self._content), encoding="utf-8-sig", newline=""), 0
        while line := text.readline(_MAX_LINE_LENGTH + 1):
            line_number += 1
            if len(line) > _MAX_LINE_LENGTH:
                raise InputError(f"{self.path}:{line_number}: is longer than {_MAX_LINE_LENGTH} characters")
            yield line

    def _normalize_header(self, name: str) -> str:
        """Turn `Committed (Mbit/s)` into `committed_mbps`, so that no optional column is ignored for its spelling."""
        name = re.sub(r"(?<=[kmg])bits?_s$", "bps", re.sub(r"\W+", "_", name.lower()).strip("_"))
        return self._columns.get(name.replace("_", ""), name)

    def _check_header(self, names: list[str]) -> None:
        location = f"{self.path}:{self._header_line}"
        names_by_prefix = {self._normalize_header(_BRACKETS_PATTERN.sub("", name)): name for name in names}
        names_by_stem = {_remove_unit(prefix): name for prefix, name in names_by_prefix.items()}
        for column in self._columns.values():
            if (count := self._header.count(column)) > 1:
                raise InputError(f"{location}: column {column!r} occurs more than once in the header")
            if not count and _UNIT_PATTERN.search(column) and (name := names_by_stem.get(_remove_unit(column))):
                raise InputError(f"{location}: column {name!r} has another unit or none; expected {column!r}")
            if not count and (name := names_by_prefix.get(column)):
                raise InputError(f"{location}: column {name!r} has a note in brackets; expected {column!r}")

    def _check_title_rows(self, required_columns: Sequence[str]) -> None:
        """A line above the header that has the form of a row is no title. Sorting the whole file puts rows there."""
        indexes = [index for index, column in enumerate(self._header) if column in required_columns]
        for line_number, line in enumerate(itertools.islice(self._iterate_lines(), self._header_line - 1), 1):
            fields = next(csv.reader([line], delimiter=self._delimiter))
            if len(fields) <= max(indexes):
                continue
            if 2 * sum(bool(fields[index].strip()) for index in indexes) > len(indexes):
                cause = f"is a row above the header, which is on line {self._header_line}; move the header to the top"
                raise InputError(f"{self.path}:{line_number}: {cause}")

    def _find_header(self, required_columns: Sequence[str]) -> tuple[int, str, list[str]]:
        """Return the line number, delimiter and column names of the line that has the most `required_columns`."""
        lines = list(itertools.islice(self._iterate_lines(), _HEADER_SEARCH_LINE_COUNT)) or [""]
        candidates = [
            (line_number, delimiter, {self._normalize_header(name) for name in set(line.split(delimiter))})
            for line_number, line in enumerate(lines, 1)
            for delimiter in ",;\t"
        ]
        line_number, delimiter, header = max(candidates, key=lambda item: len({*required_columns} & item[2]))
        for column in required_columns:
            if column not in header:
                expected = ", ".join(required_columns)
                raise InputError(f"{self.path}:{line_number}: column {column!r} is missing; expected {expected}")
        _, names = next(self._iterate_rows(line_number - 1, delimiter))
        return line_number, delimiter, names

    def _parse_rows(self) -> Any:
        names = [str(index) for index in range(len(self._header))]
        # A thread of pyarrow that releases a Python object while the interpreter exits aborts the process. So pyarrow
        # owns the buffer that its I/O thread reads, and only this thread holds `invalid_row_handler`.
        buffer, has_quotes = pa.BufferOutputStream(), b'"' in self._content
        buffer.writelines((self._content, b"\n"))
        try:
            table = pyarrow.csv.read_csv(
                buffer.getvalue(),
                pyarrow.csv.ReadOptions(use_threads=False, skip_rows=self._header_line - 1, column_names=names),
                pyarrow.csv.ParseOptions(
                    delimiter=self._delimiter,
                    newlines_in_values=has_quotes,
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
        if has_quotes and any(map(_has_line_break, table.columns)):
            deque(self._iterate_rows(self._header_line, self._delimiter), maxlen=0)
        columns = [pc.utf8_trim_whitespace(column) for column in table.columns]
        if b"'" in self._content:
            escape_pattern = f"^'([{re.escape(''.join(_FORMULA_PREFIXES))}])"
            columns = [pc.replace_substring_regex(column, escape_pattern, r"\1") for column in columns]
        is_used = np.any([np.asarray(pc.not_equal(column, "")) for column in columns], axis=0)
        return pa.table(columns, names=names).filter(is_used)

    def _find_line(self, row: int) -> int:
        return next(itertools.islice(self._iterate_rows(self._header_line, self._delimiter), row, None))[0]

    def _iterate_rows(self, skipped_line_count: int, delimiter: str) -> Iterator[tuple[int, list[str]]]:
        """Yield the first line's number and the fields of each non-empty row, and reject unpaired quotation marks.

        pyarrow reports no line numbers, and accepts the end of the file inside a quoted value.
        """
        lines = itertools.islice(self._iterate_lines(), skipped_line_count, None)
        reader, line_number = (
            csv.reader(itertools.chain(lines, [_END_LINE]), delimiter=delimiter),
            skipped_line_count + 1,
        )
        try:
            for fields in reader:
                last_line_number = skipped_line_count + reader.line_num
                if last_line_number > line_number:
                    self._check_quotes(fields, delimiter, line_number, last_line_number)
                if (text := "".join(fields)).strip() and text != _END_LINE:
                    yield line_number, fields
                line_number = last_line_number + 1
        except csv.Error as error:
            raise InputError(f"{self.path}:{line_number}: {error}; {_QUOTE_ADVICE}") from error

    def _check_quotes(self, fields: list[str], delimiter: str, line_number: int, last_line_number: int) -> None:
        """A value may have line breaks, but not so that two of its row's lines have the fields of a whole row."""
        location, lines = f"{self.path}:{line_number}", delimiter.join(fields).splitlines()
        if fields[-1].endswith(_END_LINE):
            raise InputError(f"{location}: a quotation mark is not closed; {_QUOTE_ADVICE}")
        if sum(line.count(delimiter) >= len(fields) - 1 for line in lines) > 1:
            raise InputError(
                f"{location}: a quoted value contains the rows to line {last_line_number}; {_QUOTE_ADVICE}"
            )


def _remove_unit(name: str) -> str:
    return _UNIT_PATTERN.sub("", name).replace("_", "")


def _has_line_break(column: Any) -> bool:
    values = (chunk.buffers()[2].to_pybytes() for chunk in column.chunks)
    return any(b"\n" in data or b"\r" in data for data in values)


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

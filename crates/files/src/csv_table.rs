//! Splits a CSV file into a header and rows.

const DELIMITERS: [u8; 3] = [b',', b';', b'\t'];
const MINUS_SIGN: char = '\u{2212}';
/// One of these identifies a row of units.
const UNIT_SYMBOLS: [&str; 7] = ["hz", "v", "kv", "pu", "%", "s", "ms"];

pub struct Table {
    header_line: u64,
    pub names: Vec<String>,
    /// A row below the header that holds each column's unit.
    units: Option<Row>,
    pub rows: Vec<Row>,
    has_decimal_comma: bool,
    /// The option of that name.
    pub decimal_mark: Option<char>,
}

pub struct Row {
    pub line: u64,
    cells: csv::StringRecord,
}

impl Row {
    /// Returns an empty string if the row ends before `column`.
    pub fn get_cell(&self, column: usize) -> &str {
        self.find_cell(column).unwrap_or_default()
    }

    pub fn find_cell(&self, column: usize) -> Option<&str> {
        self.cells.get(column)
    }

    fn is_unit_row(&self) -> bool {
        let is_unit = |cell: &str| UNIT_SYMBOLS.contains(&&*cell.trim_matches(['(', ')', '[', ']']).to_lowercase());
        let is_value = |cell: &str| cell.starts_with(|character: char| character.is_ascii_digit());
        self.cells.iter().any(is_unit) && !self.cells.iter().any(is_value)
    }

    fn get_names(&self) -> Vec<String> {
        self.cells.iter().map(str::to_owned).collect()
    }
}

impl Table {
    /// The header is the first row that `is_header` accepts, with the first delimiter that gives one.
    pub fn find_in_text(text: &str, is_header: impl Fn(&[String]) -> bool) -> Option<Self> {
        // Comments become empty lines, which keeps the line numbers.
        let lines: Vec<_> = text.lines().map(|line| if is_comment(line) { "" } else { line }).collect();
        let text = lines.join("\n");
        DELIMITERS.into_iter().find_map(|delimiter| {
            let mut rows = read_rows(&text, delimiter).peekable();
            let is_commented_out = |row: &Row| row.get_cell(0).starts_with('#') && row.get_cell(0) != "#";
            let header = rows.find(|row| !is_commented_out(row) && is_header(&row.get_names()))?;
            let (header_line, names) = (header.line, header.get_names());
            let units = rows.next_if(Row::is_unit_row);
            Some(Self {
                header_line,
                names,
                units,
                rows: rows.collect(),
                has_decimal_comma: delimiter != b',',
                decimal_mark: None,
            })
        })
    }

    /// Returns the column's name, followed by its cell in the row of units.
    pub fn get_label(&self, column: usize) -> String {
        format!("{} {}", self.names[column], self.get_unit_cell(column))
    }

    /// Takes a first row with neither a time nor a number for the row of units, whatever its symbols are.
    pub fn detect_unit_row(&mut self, time_column: usize) {
        let row = &self.rows[0];
        let has_time = row.get_cell(time_column).contains(|character: char| character.is_ascii_digit());
        let has_number = row.cells.iter().any(|cell| self.parse_number(cell).is_some());
        if self.units.is_none() && self.rows.len() > 2 && !has_time && !has_number {
            self.units = Some(self.rows.remove(0));
        }
    }

    pub fn get_unit_cell(&self, column: usize) -> &str {
        self.units.as_ref().map_or("", |row| row.get_cell(column))
    }

    pub fn locate_in_header(&self, reason: String) -> String {
        format!("line {}: {reason}", self.header_line)
    }

    pub fn locate_in_units(&self, reason: String) -> String {
        format!("line {}: {reason}", self.units.as_ref().map_or(self.header_line, |row| row.line))
    }

    pub fn validate_shape(&self) -> Result<(), String> {
        let name_count = self.names.len();
        for Row { line, cells } in &self.rows {
            // An unquoted decimal comma splits a number in two, and must not be read as its integer part.
            if cells.iter().skip(name_count).any(|cell| !cell.is_empty()) {
                return Err(format!("line {line} has {} cells, but the header has {name_count}", cells.len()));
            }
            // A stray quote joins the following rows to its cell.
            let is_row = |text: &str| text.bytes().filter(|byte| DELIMITERS.contains(byte)).count() + 1 >= name_count;
            let has_number = |text: &str| text.contains(|character: char| character.is_ascii_digit());
            if cells.iter().flat_map(|cell| cell.lines().skip(1)).any(|text| is_row(text) && has_number(text)) {
                return Err(format!("line {line} has a quoted cell that contains the next rows; close its quote"));
            }
        }
        Ok(())
    }

    /// Sets `decimal_mark` to `given_mark`, or else to the one that the numbers in `columns` show, whatever the delimiter is.
    pub fn select_decimal_mark(
        &mut self,
        given_mark: Option<char>,
        columns: &[usize],
        option: &str,
    ) -> Result<(), String> {
        let cells = self.rows.iter().flat_map(|row| columns.iter().map(|&column| row.get_cell(column)));
        let find_last_mark = |cell: &str| cell.chars().rfind(|letter| ",.".contains(*letter));
        let grouped_cell = cells.clone().find(|cell| cell.contains(',') && cell.contains('.'));
        let (shown_mark, any_mark) = (grouped_cell.and_then(find_last_mark), cells.clone().find_map(find_last_mark));
        (self.decimal_mark, self.has_decimal_comma) = (given_mark.or(shown_mark), true);
        self.validate_decimal_mark(columns, option)?;
        self.decimal_mark = self.decimal_mark.or(any_mark).or(Some('.'));
        Ok(())
    }

    /// Fails unless `decimal_mark`, the delimiter or the numbers in `columns` show which mark is the decimal one. The error
    /// names `option` as the remedy.
    pub fn validate_decimal_mark(&self, columns: &[usize], option: &str) -> Result<(), String> {
        if self.decimal_mark.is_some() || !self.has_decimal_comma {
            return Ok(());
        }
        let get_cell = |&(row_index, column): &(usize, usize)| self.rows[row_index].get_cell(column);
        let list_numbers = |mark: char| {
            let positions =
                (0..self.rows.len()).flat_map(|row_index| columns.iter().map(move |&column| (row_index, column)));
            positions.filter(move |position| {
                get_cell(position).contains(mark) && self.parse_number(get_cell(position)).is_some()
            })
        };
        let ((row_index, column), mark) = match (list_numbers(',').next(), list_numbers('.').next()) {
            (None, None) => return Ok(()),
            (Some(comma), Some(point)) => {
                return Err(format!(
                    "line {}: {:?} has a decimal comma, but {:?} in line {} has a decimal point; set {option}",
                    self.rows[comma.0].line,
                    get_cell(&comma),
                    get_cell(&point),
                    self.rows[point.0].line
                ));
            }
            (Some(position), None) => (position, ','),
            (None, Some(position)) => (position, '.'),
        };
        if list_numbers(mark).all(|position| has_digit_groups(get_cell(&position), mark)) {
            return Err(format!(
                "{} may have a thousands separator; set {option} to \".\" or \",\"",
                self.describe_cell(row_index, column)
            ));
        }
        Ok(())
    }

    pub fn parse_number(&self, cell: &str) -> Option<f64> {
        let cell = &cell.replace(MINUS_SIGN, "-");
        let Some(mark) = self.decimal_mark else {
            return if self.has_decimal_comma { cell.replace(',', ".").parse().ok() } else { cell.parse().ok() };
        };
        let is_separator = |letter: char| letter != mark && (".,'\u{2019}".contains(letter) || letter.is_whitespace());
        let separator = cell.chars().find(|&letter| is_separator(letter)).unwrap_or(' ');
        let (integer, fraction) = cell.split_at(cell.find(mark).unwrap_or(cell.len()));
        if fraction.contains(separator) || integer.contains(separator) && !has_digit_groups(integer, separator) {
            return None;
        }
        (integer.replace(separator, "") + &fraction.replace(mark, ".")).parse().ok()
    }

    /// The start of an error message about one cell.
    pub fn describe_cell(&self, row_index: usize, column: usize) -> String {
        let row = &self.rows[row_index];
        format!("line {}: {:?} in column {:?}", row.line, row.get_cell(column), self.names[column])
    }
}

/// True if `text` is an integer in which `separator` precedes each full group of 3 digits.
fn has_digit_groups(text: &str, separator: char) -> bool {
    let mut groups = text.trim_start_matches(['+', '-', MINUS_SIGN]).split(separator);
    let is_digits = |group: &str| group.bytes().all(|byte| byte.is_ascii_digit());
    groups.next().is_some_and(|first| (1..=3).contains(&first.len()) && is_digits(first) && !first.starts_with('0'))
        && groups.all(|group| group.len() == 3 && is_digits(group))
}

/// A spreadsheet's error values, such as `#DIV/0!` and `####`, also start with `#`, but no space follows it.
fn is_comment(line: &str) -> bool {
    line == "#" || line.trim_start_matches('#').starts_with(' ') && line.starts_with('#')
}

/// Skips empty rows.
fn read_rows(text: &str, delimiter: u8) -> impl Iterator<Item = Row> {
    let mut builder = csv::ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true).trim(csv::Trim::All);
    // A flexible reader of valid UTF-8 in memory has no way to fail.
    let records = builder.from_reader(text.as_bytes()).into_records().flatten();
    let records = records.filter(|cells| cells.iter().any(|cell| !cell.is_empty()));
    records.map(|cells| Row { line: cells.position().map_or(0, |position| find_line(text, position)), cells })
}

/// The reader's position precedes the empty lines before the record.
fn find_line(text: &str, position: &csv::Position) -> u64 {
    position.line()
        + text.as_bytes()[position.byte() as usize..].iter().take_while(|&&byte| byte == b'\n').count() as u64
}

/// Reads UTF-8, or UTF-16 after a byte order mark, and ends every line with a line feed. Other bytes become U+FFFD.
pub fn decode_text(bytes: &[u8]) -> String {
    encoding_rs::UTF_8.decode(bytes).0.replace("\r\n", "\n").replace('\r', "\n")
}

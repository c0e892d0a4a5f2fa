//! Splits a CSV file into a header and rows.

const DELIMITERS: [u8; 3] = [b',', b';', b'\t'];

pub struct Table {
    pub names: Vec<String>,
    pub rows: Vec<Row>,
    has_decimal_comma: bool,
}

pub struct Row {
    pub line: u64,
    cells: csv::StringRecord,
}

impl Row {
    /// Returns an empty string if the row ends before `column`.
    pub fn get_cell(&self, column: usize) -> &str {
        self.cells.get(column).unwrap_or_default()
    }
}

impl Table {
    /// The header is the first row that `is_header` accepts, with the first delimiter that gives one.
    pub fn parse(bytes: &[u8], is_header: impl Fn(&[String]) -> bool) -> Result<Self, String> {
        let (text, _, _) = encoding_rs::UTF_8.decode(bytes);
        for delimiter in DELIMITERS {
            let mut rows = read_rows(&text, delimiter);
            let Some(names) = rows
                .by_ref()
                .map(|row| row.cells.iter().map(str::to_owned).collect::<Vec<_>>())
                .find(|names| is_header(names))
            else {
                continue;
            };
            let table = Self { names, rows: rows.collect(), has_decimal_comma: delimiter != b',' };
            table.validate_shape()?;
            return Ok(table);
        }
        let first_line: String = text.lines().next().unwrap_or_default().chars().take(200).collect();
        Err(format!(
            "no row names a time column and a frequency or voltage column (line 1 is {first_line:?}); \
             add a header or set time_column, frequency_column or voltage_columns"
        ))
    }

    fn validate_shape(&self) -> Result<(), String> {
        if self.rows.len() < 2 {
            return Err(format!("it has {} rows below the header, expected at least 2", self.rows.len()));
        }
        // An unquoted decimal comma splits a number in two, and must not be read as its integer part.
        match self.rows.iter().find(|row| row.cells.iter().skip(self.names.len()).any(|cell| !cell.is_empty())) {
            Some(row) => {
                Err(format!("line {} has {} cells, but the header has {}", row.line, row.cells.len(), self.names.len()))
            }
            None => Ok(()),
        }
    }

    pub fn parse_number(&self, cell: &str) -> Option<f64> {
        if self.has_decimal_comma { cell.replace(',', ".").parse().ok() } else { cell.parse().ok() }
    }
}

/// Skips empty rows, and comments that start with `#`.
fn read_rows(text: &str, delimiter: u8) -> impl Iterator<Item = Row> {
    let mut builder = csv::ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true).trim(csv::Trim::All).comment(Some(b'#'));
    // A flexible reader of valid UTF-8 in memory has no way to fail.
    let records = builder.from_reader(text.as_bytes()).into_records().flatten();
    let records = records.filter(|cells| cells.iter().any(|cell| !cell.is_empty()));
    records.map(|cells| Row { line: cells.position().map_or(0, |position| find_line(text, position)), cells })
}

/// The reader's position precedes the line terminators and empty lines before the record.
fn find_line(text: &str, position: &csv::Position) -> u64 {
    let terminators = text.as_bytes()[position.byte() as usize..].iter().take_while(|byte| b"\r\n".contains(byte));
    position.line() + terminators.filter(|&&byte| byte == b'\n').count() as u64
}

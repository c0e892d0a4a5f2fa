//! Decodes a text file.

/// Reads UTF-8, or UTF-16 after a byte order mark, and ends every line with a line feed. Other bytes become U+FFFD.
pub fn decode_text(bytes: &[u8]) -> String {
    encoding_rs::UTF_8.decode(bytes).0.replace("\r\n", "\n").replace('\r', "\n")
}

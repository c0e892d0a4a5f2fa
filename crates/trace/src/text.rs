//! Decodes a text file of unknown encoding.

use chardetng::{EncodingDetector, Iso2022JpDetection, Utf8Detection};

/// Enough for the names of the columns, which are the only text that is used.
const DETECTION_SIZE: usize = 1 << 16;

/// Also ends every line with a line feed.
pub fn decode_text(bytes: &[u8]) -> String {
    let mut detector = EncodingDetector::new(Iso2022JpDetection::Deny);
    detector.feed(&bytes[..bytes.len().min(DETECTION_SIZE)], bytes.len() <= DETECTION_SIZE);
    // A byte order mark overrides the guess.
    detector.guess(None, Utf8Detection::Allow).decode(bytes).0.replace("\r\n", "\n").replace('\r', "\n")
}

//! JSON that is measured or kept as text. Parsed, it could take over a hundred times its length.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;

use super::{Error, invalid};

/// Parsers give up at a depth of about a hundred, and a listing adds a few levels of its own.
const DEEPEST: usize = 32;
/// The parser gives keys that begin like this a meaning of their own.
const RESERVED: &str = "$serde_json::private::";

/// What a JSON text is made of. It need not be valid.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Shape {
    /// How deeply its lists and objects are nested.
    pub depth: usize,
    /// Outside strings.
    pub commas: usize,
    /// Keys count too.
    pub strings: usize,
    /// In bytes.
    pub longest_string: usize,
}

impl Shape {
    /// Takes one pass, and no memory.
    pub fn of(json: &[u8]) -> Self {
        let (mut shape, mut depth, mut bytes) = (Self::default(), 0_usize, json.iter());
        while let Some(byte) = bytes.next() {
            match byte {
                b'[' | b'{' => depth += 1,
                b']' | b'}' => depth = depth.saturating_sub(1),
                b',' => shape.commas += 1,
                b'"' => {
                    let before = bytes.len();
                    while bytes.find(|byte| matches!(byte, b'"' | b'\\')) == Some(&b'\\') {
                        bytes.next();
                    }
                    shape.strings += 1;
                    shape.longest_string = shape.longest_string.max((before - bytes.len()).saturating_sub(1));
                }
                _ => {}
            }
            shape.depth = shape.depth.max(depth);
        }
        shape
    }
}

/// Any JSON, which the cluster keeps and shows but does not read.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Opaque(Box<RawValue>);

impl Opaque {
    /// The JSON of `value`.
    pub fn of(value: &impl Serialize) -> Result<Self, Error> {
        serde_json::value::to_raw_value(value).map(Self).map_err(invalid)
    }

    /// What it says, for a client that knows what to expect.
    pub fn read<T: DeserializeOwned>(&self) -> serde_json::Result<T> {
        serde_json::from_str(self.0.get())
    }

    /// The same in its plainest spelling, unless it could trouble a parser. Other people's clients will be sent it.
    pub fn vetted(&self, field: &str) -> Result<Self, Error> {
        self.check(field)?;
        let plain =
            Self::of(&self.read::<Value>().map_err(|error| invalid(format!("in `{field}`: {error}")))?)?;
        // Escapes may have hidden a key.
        plain.check(field).map(|()| plain)
    }

    fn check(&self, field: &str) -> Result<(), Error> {
        let text = self.0.get();
        if Shape::of(text.as_bytes()).depth > DEEPEST {
            Err(invalid(format!(
                "`{field}` may be nested {DEEPEST} deep; flatten it, or send it as a string"
            )))
        } else if text.contains(RESERVED) {
            Err(invalid(format!("`{field}` may not contain `{RESERVED}`; choose another name")))
        } else {
            Ok(())
        }
    }
}

impl PartialEq for Opaque {
    fn eq(&self, other: &Self) -> bool {
        self.0.get() == other.0.get()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn vetted(text: &str) -> Option<String> {
        let opaque: Opaque = serde_json::from_str(text).ok()?;
        opaque.vetted("data").ok().map(|plain| plain.0.get().into())
    }

    #[test]
    fn marks_inside_strings_do_not_count() {
        let shape = Shape::of(br#"{"a\"[,": [[1, 2], "\\"], "b": {}}"#);
        assert_eq!(shape, Shape { depth: 3, commas: 3, strings: 3, longest_string: 5 });
        assert_eq!(Shape::of(br#"]"never closed\"#).strings, 1);
    }

    #[test]
    fn only_what_any_parser_can_read_is_kept() {
        let nest = |depth| "[".repeat(depth) + &"]".repeat(depth);
        assert_eq!(vetted("{\"a\" :\n [1, \"\\u0062\"]}").unwrap(), r#"{"a":[1,"b"]}"#);
        assert_eq!(vetted(&nest(DEEPEST)), Some(nest(DEEPEST)));
        let hidden_key = r#"{"a": 1, "\u0024serde_json::private::RawValue": 1}"#;
        let hidden_depth = format!(r#"{{"\u0024serde_json::private::RawValue": "{}"}}"#, nest(100));
        for bad in
            [&nest(DEEPEST + 1), &nest(5000), &"9".repeat(5000), r#""\ud800""#, hidden_key, &hidden_depth]
        {
            assert_eq!(vetted(bad), None, "{bad}");
        }
    }
}

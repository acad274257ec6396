//! Dates and moments as times. Python and R count them in days too.

/// The days since 1970 of `2021-03-04` or `2021-03-04 05:06:07.8`, which is in UTC and may say so.
pub fn days(text: &str) -> Option<f64> {
    let text = text.strip_suffix('Z').or(text.strip_suffix("+00:00")).unwrap_or(text).trim_end();
    let (date, time) = text.split_once([' ', 'T']).unwrap_or((text, "00:00:00"));
    let (clock, fraction) = time.split_once('.').unwrap_or((time, "0"));
    let ([year, month, day], [hour, minute, second]) = (parts(date, '-', 4)?, parts(clock, ':', 2)?);
    let is_leap = year % 4 == 0 && (year % 100 != 0 || year % 400 == 0);
    let lengths = [31, 28 + u32::from(is_leap), 31, 30, 31, 30, 31, 31, 30, 31, 30, 31];
    let (length, earlier) = lengths.get(..month as usize)?.split_last()?;
    let is_real = (1..=*length).contains(&day) && hour < 24 && minute < 60 && second < 60;
    let days_before =
        |year: u32| f64::from(365 * year + year.div_ceil(4) - year.div_ceil(100) + year.div_ceil(400));
    let whole = days_before(year) - days_before(1970) + f64::from(earlier.iter().sum::<u32>() + day) - 1.0;
    let fraction: f64 = are_digits(fraction).then(|| format!("0.{fraction}"))?.parse().ok()?;
    is_real.then(|| whole + (f64::from(3600 * hour + 60 * minute + second) + fraction) / 86_400.0)
}

/// Three numbers: one of `first` digits, and two of two.
fn parts(text: &str, separator: char, first: usize) -> Option<[u32; 3]> {
    let [a, b, c] = Vec::from_iter(text.split(separator)).try_into().ok()?;
    let number =
        |part: &str, length| (part.len() == length && are_digits(part)).then(|| part.parse().ok())?;
    Some([number(a, first)?, number(b, 2)?, number(c, 2)?])
}

fn are_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

#[cfg(test)]
mod tests {
    use super::days;

    #[test]
    fn only_real_moments_are_counted() {
        assert_eq!(days("1969-12-31T18:00:00Z"), Some(-0.25));
        assert_eq!(days("2000-03-01 12:00:00.000 +00:00"), Some(11_017.5));
        assert_eq!(days("2100-03-01"), Some(47_541.0));
        for text in ["2100-02-29", "2021-00-01", "2021-13-01", "2021-1-1", "2021-01-01 01:00:00+01:00", "7"] {
            assert_eq!(days(text), None, "{text}");
        }
    }
}

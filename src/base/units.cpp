#include "base/units.h"

#include <algorithm>
#include <cctype>
#include <charconv>
#include <optional>

#include "base/error.h"

namespace ferry {
namespace {

constexpr std::string_view kPrefixes = "KMGT";

std::optional<uint64_t> parse_scaled(std::string_view text, double step, bool in_bytes) {
  double value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc()) return std::nullopt;
  std::string suffix(end, text.end());
  std::erase(suffix, ' ');
  for (char& c : suffix) c = static_cast<char>(std::toupper(static_cast<unsigned char>(c)));
  if (const size_t prefix = suffix.empty() ? std::string::npos : kPrefixes.find(suffix[0]);
      prefix != std::string::npos) {
    for (size_t i = 0; i <= prefix; ++i) value *= step;
    suffix.erase(0, 1);
  }
  const bool known = suffix.empty() || (in_bytes && (suffix == "B" || suffix == "IB"));
  if (!known || !(value >= 0 && value < 0x1p62)) return std::nullopt;
  return static_cast<uint64_t>(value);
}

std::string format_scaled(double value, double step, std::string_view unit) {
  size_t steps = 0;
  for (; value >= 999.5 && steps < kPrefixes.size(); ++steps) value /= step;
  if (steps == 0) return fmt::format("{:.0f}{}{}", value, unit.empty() ? "" : " ", unit);
  const int decimals = value < 9.995 ? 2 : value < 99.95 ? 1 : 0;
  return fmt::format("{:.{}f} {}{}", value, decimals, kPrefixes[steps - 1], unit);
}

}  // namespace

uint64_t parse_size(std::string_view text) {
  if (const auto bytes = parse_scaled(text, 1024, true)) return *bytes;
  throw BadInput("'{}' is not a size; write one such as 64KB, 512MB or 1.5TB", text);
}

uint64_t parse_count(std::string_view text) {
  if (const auto count = parse_scaled(text, 1000, false)) return *count;
  throw BadInput("'{}' is not a count; write one such as 5000, 20M or 2G", text);
}

std::string format_size(uint64_t bytes) {
  return format_scaled(static_cast<double>(bytes), 1024, "B");
}

std::string format_count(double count) { return format_scaled(count, 1000, ""); }

std::string format_duration(double seconds) {
  if (seconds < 59.95) return fmt::format("{:.1f} s", seconds);
  const auto whole = static_cast<uint64_t>(std::min(seconds, 1e12) + 0.5);
  if (whole < 3600) return fmt::format("{} min {:02} s", whole / 60, whole % 60);
  return fmt::format("{} h {:02} min", whole / 3600, whole / 60 % 60);
}

}  // namespace ferry

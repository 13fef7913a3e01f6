#pragma once

#include <charconv>
#include <cmath>
#include <optional>
#include <string_view>

namespace ferry {

// The whole of the text as a T. Nothing if it is anything else, or is not finite.
template <typename T>
std::optional<T> parse_number(std::string_view text) {
  if (text.starts_with('+')) text.remove_prefix(1);
  T value{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (end != text.data() + text.size()) return std::nullopt;
  if constexpr (std::is_same_v<T, float>) {
    // Exporters print doubles, which may be too near zero for a float.
    if (error == std::errc::result_out_of_range) {
      if (std::abs(parse_number<double>(text).value_or(1)) < 1) return 0.0f;
    }
  }
  if (error != std::errc{} || !std::isfinite(static_cast<double>(value))) return std::nullopt;
  return value;
}

}  // namespace ferry

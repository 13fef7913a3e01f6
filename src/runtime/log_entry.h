#pragma once

#include <fmt/core.h>

#include <concepts>
#include <string>
#include <variant>
#include <vector>

namespace ferry {

// An argument of a log's line that also stands by itself in a structured log, to be searched for:
//   runtime.warn("worker {} is slow", LogField("worker", name));
struct LogField {
  LogField(const char* label, std::string text) : name(label), value(std::move(text)) {}
  LogField(const char* label, uint64_t number) : name(label), value(number) {}

  const char* name;
  std::variant<std::string, uint64_t> value;
};

struct LogEntry {
  enum class Level { kInfo, kWarning };

  template <typename... Args>
  static LogEntry of(Level level, fmt::format_string<Args...> format, Args&&... args) {
    const fmt::string_view event = format;
    LogEntry entry{level, {event.data(), event.size()}};
    (entry.take_if_field(args), ...);
    entry.message = fmt::format(format, std::forward<Args>(args)...);
    return entry;
  }

  Level level = Level::kInfo;
  std::string_view event;  // The format, a literal: the same for all entries of a kind.
  std::string message;
  std::vector<LogField> fields;

 private:
  template <typename Argument>
  void take_if_field(const Argument& argument) {
    if constexpr (std::same_as<Argument, LogField>) fields.push_back(argument);
  }
};

}  // namespace ferry

template <>
struct fmt::formatter<ferry::LogField> {
  static constexpr auto parse(format_parse_context& context) { return context.begin(); }
  static auto format(const ferry::LogField& field, format_context& context) {
    return std::visit([&](const auto& value) { return fmt::format_to(context.out(), "{}", value); },
                      field.value);
  }
};

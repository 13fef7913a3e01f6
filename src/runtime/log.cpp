#include "runtime/log.h"

#include <spdlog/pattern_formatter.h>
#include <unistd.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace ferry {
namespace {

constexpr const char* kTextPattern = "%Y-%m-%d %H:%M:%S.%e %n %l: %v";
constexpr const char* kJsonPattern = R"({"time":"%Y-%m-%dT%H:%M:%S.%e%z","level":"%l",%v)";

std::string as_text(const LogEntry& entry, uint64_t skipped) {
  std::string line = entry.message;
  std::ranges::replace_if(
      line, [](unsigned char letter) { return letter < ' '; }, ' ');
  return skipped == 0 ? line : fmt::format("{} (and {} like it before)", line, skipped);
}

// Leaves out the opening brace, which the logger's pattern supplies.
std::string as_json(const LogEntry& entry, uint64_t skipped, const std::string& role,
                    const std::string& node) {
  using Json = nlohmann::ordered_json;
  Json line = {{"role", role}, {"node", node}, {"event", entry.event}, {"message", entry.message}};
  for (const auto& [name, value] : entry.fields)
    line[name] = std::visit([](const auto& content) { return Json(content); }, value);
  if (skipped > 0) line["skipped"] = skipped;
  return line.dump(-1, ' ', false, Json::error_handler_t::replace).substr(1);
}

}  // namespace

std::optional<uint64_t> WarningLimiter::admit(std::string_view event, Instant now) {
  Allowance& allowance = allowances_[event];
  if (now >= allowance.until) {
    allowance.until = now + kPeriod;
    allowance.used = 0;
  }
  if (allowance.used == kMostInAPeriod) {
    ++allowance.skipped;
    return std::nullopt;
  }
  ++allowance.used;
  return std::exchange(allowance.skipped, 0);
}

Log::Log(std::string node, LogStyle style)
    : node_(std::move(node)),
      style_(std::move(style)),
      formatter_(
          std::make_unique<spdlog::pattern_formatter>(style_.json ? kJsonPattern : kTextPattern)),
      writer_(STDERR_FILENO) {}

Log::~Log() = default;

void Log::write(const LogEntry& entry) {
  const std::lock_guard lock(mutex_);
  const bool is_warning = entry.level == LogEntry::Level::kWarning;
  const Instant now = std::chrono::floor<Duration>(std::chrono::steady_clock::now());
  const std::optional<uint64_t> skipped = is_warning ? limiter_.admit(entry.event, now) : 0;
  if (!skipped) return;
  if (dropped_ > 0) {
    const LogEntry gap = LogEntry::of(LogEntry::Level::kWarning,
                                      "{} lines were dropped while the log was blocked", dropped_);
    if (enqueue(gap, 0)) dropped_ = 0;
  }
  if (!enqueue(entry, *skipped)) ++dropped_;
}

bool Log::enqueue(const LogEntry& entry, uint64_t skipped) {
  const bool is_warning = entry.level == LogEntry::Level::kWarning;
  const std::string text =
      style_.json ? as_json(entry, skipped, style_.role, node_) : as_text(entry, skipped);
  spdlog::memory_buf_t line;
  formatter_->format({node_, is_warning ? spdlog::level::warn : spdlog::level::info, text}, line);
  return writer_.write({line.data(), line.size()});
}

}  // namespace ferry

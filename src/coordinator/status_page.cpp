#include "coordinator/status_page.h"

#include <fmt/core.h>

#include "protocol/farm_report.h"

namespace ferry {
namespace {

constexpr int kRefreshSeconds = 2;
constexpr const char* kPage = R"(<!doctype html>
<html lang="en">
<meta http-equiv="refresh" content="{}">
<meta name="color-scheme" content="light dark">
<title>Ferry</title>
<h1>Ferry</h1>
<pre>{}</pre>
</html>
)";

std::string escape(std::string_view text) {
  std::string html;
  for (const char letter : text) {
    const bool special = std::string_view("<>&\"").find(letter) != std::string_view::npos;
    html += special ? fmt::format("&#{};", int{letter}) : std::string(1, letter);
  }
  return html;
}

}  // namespace

std::string status_page(const pb::ApiResponse& answer) {
  if (const std::string leader = escape(answer.leader_url()); !leader.empty()) {
    return fmt::format(kPage, "0; url=" + leader, "The leader is at " + leader);
  }
  const bool answered = answer.status() == pb::ApiResponse::OK;
  return fmt::format(kPage, kRefreshSeconds,
                     escape(answered ? report_farm(answer.farm()) : answer.message()));
}

}  // namespace ferry

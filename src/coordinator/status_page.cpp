#include "coordinator/status_page.h"

#include <fmt/core.h>

#include "protocol/farm_report.h"

namespace ferry {
namespace {

constexpr const char* kPage = R"(<!doctype html>
<html lang="en">
<meta http-equiv="refresh" content="2">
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
  if (answer.status() == pb::ApiResponse::OK) {
    return fmt::format(kPage, escape(report_farm(answer.farm())));
  }
  if (answer.leader_url().empty()) return fmt::format(kPage, escape(answer.message()));
  return fmt::format(kPage, fmt::format(R"(The leader is at <a href="{0}">{0}</a>.)",
                                        escape(answer.leader_url())));
}

}  // namespace ferry

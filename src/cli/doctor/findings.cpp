#include "cli/doctor/findings.h"

#include <fmt/core.h>

#include <array>

namespace ferry {

void Findings::fine(std::string subject, std::string what) {
  all_.push_back({Verdict::kFine, std::move(subject), std::move(what)});
}

void Findings::warning(std::string subject, std::string what, std::string advice) {
  all_.push_back({Verdict::kWarning, std::move(subject), std::move(what), std::move(advice)});
}

void Findings::problem(std::string subject, std::string what, std::string advice) {
  all_.push_back({Verdict::kProblem, std::move(subject), std::move(what), std::move(advice)});
}

Findings::Verdict Findings::worst() const {
  Verdict worst = Verdict::kFine;
  for (const Finding& finding : all_) worst = std::max(worst, finding.verdict);
  return worst;
}

std::string Findings::text() const {
  constexpr std::array kLabels{"ok", "WARNING", "PROBLEM"};
  std::string text;
  for (const Finding& finding : all_) {
    text += fmt::format("{:<8} {}: {}.\n", kLabels[static_cast<size_t>(finding.verdict)],
                        finding.subject, finding.what);
    if (!finding.advice.empty()) text += fmt::format("{:<8} {}.\n", "", finding.advice);
  }
  return text;
}

}  // namespace ferry

#include "cli/output/sequence_progress.h"

#include "base/system/notes.h"
#include "cli/ops/signals.h"
#include "cli/output/progress_bar.h"
#include "client/jobs.h"
#include "protocol/api/farm_report.h"

namespace ferry {

void await_sequence(FarmClient& farm, const FarmOption& option, uint32_t number) {
  const OnInterruption note =
      say_if_interrupted(fmt::format("Sequence {} goes on. {} waits for it, and {} ends it.",
                                     number, option.suggest(fmt::format("wait {}", number)),
                                     option.suggest(fmt::format("cancel {}", number))));
  pb::JobInfo sequence = look_up_job(farm, number);
  ProgressBar bar(fmt::format("Sequence {}", number));
  bar.restart(sequence.progress());
  bool was_paused = false;
  const auto show = [&](const pb::JobInfo& news) {
    const bool is_paused = news.state() == pb::JobInfo::PAUSED;
    if (is_paused != was_paused)
      print_note("Sequence {} {}.\n", number,
                 is_paused ? "is paused: " + news.reason() : "goes on");
    was_paused = is_paused;
    bar.update(news.progress(), describe_frames(news.sequence()) +
                                    (news.reason().empty() ? "" : "; " + news.reason()));
  };
  sequence = await_job(farm, std::move(sequence), nullptr, show, Awaited::kEnd).info;
  bar.finish();
  print_note("Sequence {} is done: {}, as {}.\n", number, describe_frames(sequence.sequence()),
             sequence.sequence().write());
}

}  // namespace ferry

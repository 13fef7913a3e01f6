#include "live/preview/previewer.h"

#include "client/jobs.h"
#include "live/preview/levels.h"

namespace ferry {
namespace {

using namespace std::chrono_literals;

// A coarse job that takes longer than this makes way for a newer edit.
constexpr auto kCoarsePatience = 2s;
// A pause between edits that is shorter than this is taken to be part of a drag.
constexpr auto kPauseBeforeRefining = 100ms;
constexpr auto kPauseBeforeRemaking = 500ms;  // This applies while the screen has a good picture.
constexpr auto kPauseAfterRefusal = 1s;
// Every job waits a moment, so the reason for a shorter wait is not shown.
constexpr auto kSilentWait = 1s;
// Fetching an unfinished image costs the keepers time, so it may take only one part in this many.
constexpr int kRestPerFetch = 4;

struct Overtaken {};

std::vector<Shot> region_levels(const Edit& edit) {
  Shot shot = edit.whole.shot;
  if (edit.region) shot.crop = edit.region;
  std::vector<Shot> levels = levels_of(shot);
  if (edit.keeps_its_size) levels.back() = std::move(shot);
  return levels;
}

}  // namespace

Previewer::Previewer(FarmClient& farm, pb::SubmitRequest order, Listener listener)
    : farm_(farm), chain_(farm, std::move(order)), listener_(std::move(listener)) {}

Previewer::~Previewer() { close(); }

void Previewer::render(Edit edit) {
  const std::lock_guard lock(mutex_);
  if (is_closed_) return;
  newest_ = edit.number;
  to_start_ = std::make_shared<const Edit>(std::move(edit));
  changed_.notify_all();
}

std::string Previewer::close() {
  {
    const std::lock_guard lock(mutex_);
    if (is_closed_) return {};
    is_closed_ = true;
    newest_ = 0;
    changed_.notify_all();
  }
  return chain_.close();
}

Previewer::EditPointer Previewer::take(EditPointer& slot) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return slot != nullptr || is_closed_; });
  if (is_closed_) return nullptr;
  return std::move(slot);
}

bool Previewer::rest(const Edit& edit, Clock::duration time) {
  std::unique_lock lock(mutex_);
  return !changed_.wait_for(lock, time, [&] { return is_overtaken(edit); });
}

void Previewer::run_coarse_jobs() {
  while (const EditPointer edit = take(to_start_)) {
    const auto render_coarse = [&](const std::vector<Shot>& levels, bool is_region) {
      const bool is_last = levels.size() == 1 && is_region == edit->region.has_value();
      return render_level(*edit, {{levels.front(), edit->whole.files, edit->whole.scene},
                                  is_region,
                                  is_last,
                                  Clock::now() + kCoarsePatience});
    };
    if (edit->needs_backdrop) {
      // While the camera is being dragged, the whole frame matters more than the region.
      if (!render_coarse(levels_of(edit->whole.shot), false) || is_overtaken(*edit)) continue;
    }
    if (edit->paths_shown == 0 && !render_coarse(region_levels(*edit), edit->region.has_value()))
      continue;
    const std::lock_guard lock(mutex_);
    to_refine_ = edit;
    changed_.notify_all();
  }
}

void Previewer::run_finer_jobs() {
  while (const EditPointer edit = take(to_refine_)) {
    const bool had_coarse_job = edit->paths_shown == 0;
    if (!rest(*edit, had_coarse_job ? kPauseBeforeRefining : kPauseBeforeRemaking)) continue;
    const std::vector<Shot> levels = region_levels(*edit);
    for (size_t index = had_coarse_job ? 1 : 0; index < levels.size(); ++index) {
      const Level level{{levels[index], edit->whole.files, edit->whole.scene},
                        edit->region.has_value(),
                        index + 1 == levels.size()};
      if (!level.is_last && paths_of(levels[index]) <= edit->paths_shown) continue;
      if (!render_level(*edit, level)) break;
    }
  }
}

// A full queue is tried again, and so is a job that expired while this process was asleep or cut
// off. Any other failure stands until the next edit.
bool Previewer::render_level(const Edit& edit, const Level& level) {
  const auto is_wanted = [&] {
    return !is_overtaken(edit) || Clock::now() < level.protected_until;
  };
  do {
    std::optional<pb::JobInfo> job;
    try {
      job = chain_.submit(level.shot, is_wanted);
      if (job) follow_job(edit, level, *job);
      return job.has_value();
    } catch (const Overtaken&) {
      return false;
    } catch (const RefusedForNow& refusal) {
      listener_.on_news(edit, {.trouble = refusal.what()});
    } catch (const NotOnTheFarm& absence) {
      listener_.on_news(edit, {.is_over = !job, .trouble = absence.what()});
      if (!job) return false;
    } catch (const std::exception& error) {
      listener_.on_news(edit, {.is_over = true, .trouble = error.what()});
      return false;
    }
  } while (rest(edit, kPauseAfterRefusal));
  return false;
}

void Previewer::follow_job(const Edit& edit, const Level& level, const pb::JobInfo& job) {
  const Shot& shot = level.shot.shot;
  ImageAssembler assembler(farm_, job, {.has_manifest = false});
  uint32_t samples_shown = 0;
  const auto show = [&] {
    samples_shown = assembler.least_samples();
    listener_.on_picture(edit, {assembler.image(), samples_shown, mix_of(shot)}, level.is_region);
  };
  const Clock::time_point start = Clock::now();
  Clock::time_point next_fetch;
  await_job(farm_, job, &assembler, [&](const pb::JobInfo& news) {
    const Clock::time_point now = Clock::now();
    if (is_overtaken(edit) && now >= level.protected_until) throw Overtaken{};
    listener_.on_news(edit, {.job = job.job(),
                             .progress = level.is_last ? news.progress() : 0,
                             .trouble = now - start > kSilentWait ? news.reason() : ""});
    const bool is_better = news.least_samples() > samples_shown &&
                           news.least_samples() * shot.window().area() >= edit.paths_shown;
    if (!is_better || now < next_fetch) return;
    assembler.fetch(news, 1);
    if (assembler.least_samples() >= news.least_samples()) show();
    next_fetch = now + kRestPerFetch * (Clock::now() - now);
  });
  if (samples_shown < shot.samples) show();
  if (level.is_last)
    listener_.on_news(edit,
                      {job.job(), 1, true, edit.is_solo ? "" : assembler.darkness().warning()});
}

}  // namespace ferry

#include "cli/commands/session_scene.h"

#include "cli/commands/farm_scenes.h"
#include "cli/commands/local_scene.h"
#include "client/farm_blob_source.h"
#include "import/source_choices.h"
#include "live/glowing_objects.h"

namespace ferry {
namespace {

constexpr std::chrono::seconds kFirstPushPause{1};
constexpr std::chrono::seconds kLongestPushPause{30};
// A version that no job uses may be removed from the farm, so it is not trusted for long.
constexpr std::chrono::seconds kIdleVersionLife{60};
// Looking at a source's files, of which there may be thousands, takes a twentieth of the time.
constexpr int kRestsPerLook = 19;

}  // namespace

SessionScene::SessionScene(const Options& options)
    : options_(options),
      is_source_(is_local_source(options.scene)),
      wanted_(options.shot.import_options(options.import)) {
  find_and_offer(wanted_, true);
  poll();
  shot_file_ = options.shot.file(versions_.front().outline.shots);
}

bool SessionScene::poll() {
  const std::lock_guard lock(news_mutex_);
  const bool has_news = !offered_.empty() &&
                        (is_awaited_ || offered_.front().scene->id != versions_.front().scene->id);
  is_awaited_ = trouble_ || (is_awaited_ && !has_news);
  if (are_others_outdated_) versions_.clear();
  are_others_outdated_ = false;
  versions_.splice(versions_.begin(), offered_);
  if (const std::exception_ptr trouble = trouble_) {
    trouble_ = nullptr;
    std::rethrow_exception(trouble);
  }
  return has_news;
}

LoadedShot SessionScene::read(const ShotText& text) {
  const ImportOptions wanted = options_.shot.import_options_for(text, options_.import);
  const Clock::time_point now = Clock::now();
  versions_.front().used_at = now;
  versions_.remove_if([&](const Version& one) { return now - one.used_at > kIdleVersionLife; });
  const auto found =
      std::ranges::find_if(versions_, [&](const Version& one) { return serves(one, wanted); });
  {
    const std::lock_guard lock(news_mutex_);
    wanted_ = wanted;
    if (found == versions_.end()) missed_ = wanted;
  }
  if (found == versions_.end()) {
    is_awaited_ = true;
    throw SceneIsBeingRead("{} is being read again for this shot; try again soon", options_.scene);
  }
  versions_.splice(versions_.begin(), versions_, found);
  return lay_over(*found, options_.shot, text);
}

void SessionScene::keep_up() {
  if (!is_source_) return;
  const std::lock_guard finding(finding_);
  const bool is_saved = is_source_out_of_date();
  const bool must_replace = is_saved || (retry_at_ && Clock::now() >= *retry_at_);
  std::unique_lock news(news_mutex_);
  if (!must_replace && !missed_) return;
  const ImportOptions import = missed_.value_or(wanted_);
  news.unlock();
  try {
    find_and_offer(import, must_replace || retry_at_.has_value());
  } catch (const std::exception&) {
    pause_ = is_saved || !retry_at_ ? kFirstPushPause : std::min(2 * pause_, kLongestPushPause);
    retry_at_ = Clock::now() + pause_;
    news.lock();
    trouble_ = std::current_exception();
    missed_.reset();
  }
}

LoadedShot SessionScene::read_anew(const ShotText& text) {
  const ShotOptions plain(shot_file_);
  const std::lock_guard finding(finding_);
  try {
    return lay_over(find_and_offer(plain.import_options_for(text, options_.import), true), plain,
                    text);
  } catch (const std::exception&) {
    // The failed reading has taken note of any saves, which `keep_up` must still push.
    if (!retry_at_) retry_at_ = Clock::now() + (pause_ = kFirstPushPause);
    throw;
  }
}

bool SessionScene::serves(const Version& version, const ImportOptions& wanted) const {
  return !is_source_ || ((!is_animated_ || wanted.has_shutter_of(version.import)) &&
                         choices_in(wanted) == choices_in(version.import));
}

LoadedShot SessionScene::lay_over(const Version& version, const ShotOptions& given,
                                  const ShotText& text) const {
  LaidShot laid = given.read(text, version.outline.shots, options_.import, !is_source_);
  version.outline.check(laid.shot, shot_file_);
  return {.shot = std::move(laid.shot),
          .scene = version.scene,
          .origins = std::move(laid.origins),
          .frame = laid.frame,
          .up_axis = laid.up_axis};
}

bool SessionScene::is_source_out_of_date() {
  const Clock::time_point start = Clock::now();
  if (start < look_at_) return false;
  if (files_.is_out_of_date()) return true;
  look_at_ = Clock::now() + kRestsPerLook * (Clock::now() - start);
  return false;
}

// A reading that fails has not met all the files, so those of the last one are still watched.
SessionScene::Version SessionScene::find_and_offer(const ImportOptions& import,
                                                   bool outdates_others) {
  FileVersions earlier = std::exchange(files_, {});
  std::optional<Version> version;
  try {
    files_.record([&] { version = find(import); });
  } catch (const std::exception&) {
    files_.heed_files_of(earlier);
    throw;
  }
  retry_at_.reset();
  // Another shutter may read other files. If one was saved meanwhile, the others are out of date.
  outdates_others = outdates_others || earlier.is_out_of_date();
  if (!outdates_others) files_.heed_files_of(earlier);

  const std::lock_guard lock(news_mutex_);
  if (outdates_others) offered_.clear();
  are_others_outdated_ = are_others_outdated_ || outdates_others;
  offered_.push_front(*version);
  if (missed_ && serves(*version, *missed_)) missed_.reset();
  trouble_ = nullptr;
  return std::move(*version);
}

// Only this gives up on a silent farm. Otherwise an outage of any length is waited out.
SessionScene::Version SessionScene::find(const ImportOptions& import) {
  FarmClient farm = options_.farm.connect();
  const auto check = [&](std::span<const NamedShot> shots) { options_.shot.file(shots); };
  SceneOutline found = is_source_ || is_local_scene(options_.scene)
                           ? push_for_a_job(farm, options_.farm,
                                            {.path = options_.scene,
                                             .import = import,
                                             .check_shots = check,
                                             .muted_warnings = options_.shot.moot_warnings(),
                                             .on_animated = [&] { is_animated_ = true; }})
                           : find_on_farm(farm, options_.farm, options_.scene);
  if (found.is_removed && !is_local_scene(options_.scene))
    throw BadInput("scene {} has been removed, and takes no new job", found.id);
  auto scene = std::make_shared<const LiveScene>(
      LiveScene{found.id, found.name, found.source, found.names.objects,
                sampled_emitters(*FarmBlobSource(farm, found.index).index())});
  return {import, std::move(found), std::move(scene), Clock::now()};
}

}  // namespace ferry

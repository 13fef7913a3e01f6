#include "live/session.h"

#include "base/system/file.h"
#include "live/shot_file/json_text.h"
#include "live/shot_file/light_edits.h"
#include "live/shot_summary.h"
#include "shading/lights/light_groups.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

constexpr size_t kLongestFileName = 255;

std::string first_text_of(const fs::path& file) {
  if (const fs::path folder = fs::absolute(file).parent_path(); !fs::is_directory(folder))
    throw BadInput("{} could never be saved: there is no folder {}", file.string(),
                   folder.string());
  return fs::exists(file) ? std::string(text_of(read_file(file))) : "{}\n";
}

// The only layers that a picture needs are those of the groups, if there are neither too many nor
// just one. The page shows the frame without its overscan.
void choose_layers(Shot& shot) {
  shot.overscan = {};
  shot.aovs = {.light_groups = true};
  const size_t groups = LightGroups(shot).names().size();
  shot.aovs.light_groups = groups > 1 && groups <= LightGroups::kMost;
}

bool lies_in(const PixelRect& rect, const Shot& shot) {
  return rect.x0 < rect.x1 && rect.x1 <= shot.width && rect.y0 < rect.y1 && rect.y1 <= shot.height;
}

// The page may name a shot file in the same folder, and nothing else.
void check_file_name(const std::string& name) {
  const auto is_plain = [](unsigned char letter) {
    return letter >= ' ' && letter != '/' && letter != '\\';
  };
  if (name.size() > kLongestFileName || !name.ends_with(".json") || name.starts_with('.') ||
      !std::ranges::all_of(name, is_plain)) {
    throw BadInput("a name must end in .json, and have no slash, and no dot at its start");
  }
  if (name.starts_with(' ')) throw BadInput("a name must not be blank, or start with a space");
}

// The groups that these changes may empty. One of any value may, since an emitter's changes all go
// to a new item of the list if a later pattern overrules one of them.
std::set<std::string> groups_left_by(const Json& changes, const Shot& shot) {
  std::set<std::string> groups;
  for (const EmitterSetting& emitter : shot.emitters) {
    if (changes.contains(emitter.name)) groups.emplace(LightGroups::name_of(emitter));
  }
  return groups;
}

Json describe(const Screen::Layer& layer) {
  if (!layer.picture) return nullptr;
  const PixelRect& window = layer.picture->image.window;
  return {{"serial", layer.serial},
          {"edit", layer.edit},
          {"size", {window.width(), window.height()}},
          {"spp", layer.picture->samples}};
}

}  // namespace

Session::Session(const FarmClient::Options& farm, Options options)
    : farm_({farm.farm, farm.patience,
             [this, print = farm.on_trouble](const std::string& trouble) {
               print(trouble);
               tell_of_trouble(trouble);
             }}),
      options_(std::move(options)),
      file_(options_.file, first_text_of(options_.file)),
      unsaved_(options_.file),
      offers_(unsaved_.left_over(file_.text())),
      saved_(file_.text(), options_.read_shot(file_.text())),
      picker_(farm_, options_.order),
      previewer_(farm_, options_.order,
                 {.on_picture =
                      [this](const Edit& edit, Picture picture, bool is_region) {
                        const std::lock_guard lock(mutex_);
                        if (screen_.show(edit, std::move(picture), is_region)) announce();
                      },
                  .on_news = std::bind_front(&Session::take_news, this)}) {
  farm_.expect_bulk_data();
  if (options_.view) {
    const ColorSpace space = options_.read_shot(file_.text()).shot.color_space;
    display_ = std::make_unique<DisplayTable>(*options_.view, space);
  }
  const std::lock_guard lock(mutex_);
  adopt(saved_);
  for (const fs::path& offer : offers_) {
    warnings_.push_back(
        fmt::format("{} has changes that an earlier session did not save; the page offers them",
                    offer.string()));
  }
}

Json Session::state() const {
  const std::lock_guard lock(mutex_);
  Json state = {
      {"version", version_.load()},
      {"scene", options_.scene_name},
      {"file", options_.file.filename().string()},
      {"file_error", file_error_},
      {"notice", notice_},
      {"unsaved", is_unsaved_},
      {"keeping_failure", keeping_failure_},
      {"offer", offers_.empty() ? "" : offers_.front().filename().string()},
      {"can_undo", !history_.empty() || !dropped_.empty()},
      {"edit", edit_},
      {"shot", summary_},
      {"changes", copy_.changes()},
      {"region", nullptr},
      {"solo", screen_.soloed()},
      {"soloed_light", soloed_light_},
      {"soloed_emitter", soloed_emitter_},
      {"newest_light", light_ids_.newest()},
      {"sought", sought_},
      {"final", final_},
      {"is_sending_final", is_sending_final_},
      {"final_failure", final_failure_},
      {"frame", shot_.frame},
      {"file_has_gone", has_file_gone_},
      {"progress", progress_},
      {"pictures", {{"frame", describe(screen_.frame())}, {"region", describe(screen_.region())}}},
      {"snapshots", Json::array()}};
  if (region_) state["region"] = {region_->x0, region_->y0, region_->x1, region_->y1};
  for (const auto& [id, snapshot] : snapshots_) {
    state["snapshots"].push_back({{"id", id},
                                  {"frame", describe(snapshot.frame.layer)},
                                  {"region", describe(snapshot.region.layer)}});
  }
  return state;
}

void Session::set_on_change(std::function<void()> on_change) {
  const std::lock_guard lock(mutex_);
  on_change_ = std::move(on_change);
}

Session::Print Session::print(uint32_t id, bool is_region) const {
  const std::lock_guard lock(mutex_);
  if (id != 0) return is_region ? snapshot(id).region : snapshot(id).frame;
  return {is_region ? screen_.region() : screen_.frame(), screen_.mix()};
}

std::vector<std::string> Session::poll_file() {
  const std::lock_guard lock(mutex_);
  read_file_if_saved();
  return std::exchange(warnings_, {});
}

void Session::read_file_if_saved() try {
  const bool is_saved = file_.poll().has_value();
  if (has_file_gone_ != file_.has_gone()) {
    has_file_gone_ = !has_file_gone_;
    announce();
  }
  if (!is_saved && !options_.poll_named_files()) return;
  options_.forget_named_files();
  const std::string& text = file_.text();
  const LoadedShot shot = options_.read_shot(text);
  WorkingCopy rebased = copy_;
  const bool has_kept_all = rebased.rebase(saved_, text, read_);
  history_.note_edit(saved_, text);
  if (!has_kept_all) {
    warn_of(fmt::format("some of the page's changes do not fit the saved file; all are in {}",
                        unsaved_.rescue(copy_.text()).string()));
  } else if (is_unsaved_) {
    WorkingCopy kept = copy_;
    kept.rebase(saved_, text, read_, JsonMerge::Winner::kOurs);
    if (parse_json_text(kept.text()) != parse_json_text(rebased.text())) {
      history_.push(std::move(kept));
      warn_of("the saved file overrules some of the page's changes; Undo brings them back");
    }
  }
  if (parse_json_text(text) != parse_json_text(saved_.text())) ++typed_edits_;
  saved_ = WorkingCopy(text, shot);
  file_error_.clear();
  gesture_.clear();
  adopt(std::move(rebased));
} catch (const SceneIsBeingRead&) {
  return;  // The file is read again once the scene has come.
} catch (const std::exception& error) {
  if (file_error_ == error.what()) return;
  file_error_ = error.what();
  warnings_.push_back(file_error_ + "; the picture stays as it was");
  announce();
}

void Session::warn_of(std::string notice) {
  warnings_.push_back(notice);
  notice_ = std::move(notice);
}

// A disk that refuses the changes does not stop the work, but the page says so.
void Session::note_unsaved(const std::string& text) try {
  is_unsaved_ = text != saved_.text();
  if (is_unsaved_) {
    unsaved_.keep(text);
  } else {
    unsaved_.forget();
  }
  keeping_failure_.clear();
} catch (const std::exception& error) {
  keeping_failure_ = error.what();
}

void Session::change(const Json& patch, const std::string& gesture) {
  const std::lock_guard lock(mutex_);
  const Json by_index = light_ids_.by_index(patch);
  const auto changed_without_settings_of = [&](const std::set<std::string>& groups) {
    WorkingCopy changed = copy_;
    for (const std::string& group : groups) changed.drop_setting_of(group, read_);
    changed.change(by_index);
    changed.take_back_to(saved_, by_index, read_);
    return changed;
  };
  if (!patch.contains("emitters")) return adopt_undoably(changed_without_settings_of({}), gesture);

  // A shot may not have a setting for a group that has no light at any frame.
  const Shot before = shot_.shot;
  try {
    adopt_undoably(changed_without_settings_of({}), gesture);
  } catch (const BadInput&) {
    std::set<std::string> emptied = groups_left_by(patch["emitters"], before);
    const Shot after = read_(changed_without_settings_of(emptied).text()).shot;
    for (const std::string_view group : group_names(after)) emptied.erase(std::string(group));
    adopt_undoably(changed_without_settings_of(emptied), gesture);
  }
  restore_groups_refilled_since(before);
}

// So that an emitter that goes back to its group looks as it did in the file.
void Session::restore_groups_refilled_since(const Shot& before) {
  const std::set<std::string_view> earlier = group_names(before);
  WorkingCopy restored = copy_;
  for (const std::string_view group : group_names(shot_.shot)) {
    if (!earlier.contains(group)) restored.restore_setting_of(std::string(group), saved_, read_);
  }
  if (restored.text() != copy_.text()) adopt(std::move(restored));
}

void Session::undo() {
  const std::lock_guard lock(mutex_);
  if (!dropped_.empty() && (dropped_.back().undo_depth == history_.depth() || history_.empty())) {
    snapshots_.insert(std::move(dropped_.back().snapshot));
    dropped_.pop_back();
    return announce();
  }
  if (history_.empty()) throw BadInput("there is nothing to undo");
  taken_offer_.clear();
  WorkingCopy earlier = history_.last(read_);
  notice_.clear();
  adopt(std::move(earlier));
  history_.pop();
  gesture_.clear();
}

void Session::revert() {
  const std::lock_guard lock(mutex_);
  adopt_undoably(saved_, "");
  taken_offer_.clear();
}

void Session::set_region(std::optional<PixelRect> region) {
  const std::lock_guard lock(mutex_);
  if (region && !lies_in(*region, shot_.shot))
    throw BadInput("a region must lie in the frame, and hold a pixel");
  region_ = region;
  render();
}

void Session::solo(std::set<std::string> groups, uint64_t light, std::string emitter) {
  const std::lock_guard lock(mutex_);
  if (!emitter.empty() && !settings_by_object(shot_.shot, glowing_).contains(emitter))
    throw BadInput("there is no emitter \"{:.80}\"", emitter);
  if (light != 0) emitter.clear();
  if (light != 0 || !emitter.empty()) groups.clear();
  screen_.solo(std::move(groups));
  const bool needs_only_a_mix =
      shot_.shot.aovs.light_groups && light == soloed_light_ && emitter == soloed_emitter_;
  soloed_emitter_ = std::move(emitter);
  soloed_light_ = light;
  if (!needs_only_a_mix) return render();
  announce();
}

void Session::find_lights(std::string text) {
  const std::lock_guard lock(mutex_);
  sought_ = std::move(text);
  summarize();
  announce();
}

void Session::add_light(const std::string& type, Vec3d target) {
  const std::lock_guard lock(mutex_);
  sought_.clear();
  adopt_text(with_new_light(copy_.text(), shot_.shot, type, target));
}

void Session::copy_light(uint64_t id) {
  const std::lock_guard lock(mutex_);
  sought_.clear();
  adopt_text(with_copied_light(copy_.text(), shot_, light_ids_.index_of(id), read_));
}

void Session::delete_light(uint64_t id) {
  const std::lock_guard lock(mutex_);
  adopt_text(without_light(copy_.text(), shot_, light_ids_.index_of(id), read_));
}

void Session::save(const std::string& name) {
  const std::lock_guard lock(mutex_);
  read_file_if_saved();
  const std::string text = copy_.text();
  restore_folder_of(options_.file);
  if (!name.empty()) {
    check_file_name(name);
    const fs::path path = options_.file.parent_path() / name;
    if (fs::exists(fs::symlink_status(path))) throw BadInput("there is a {} already", name);
    return write_new_file(path, bytes_of(text));
  }
  if (!has_file_gone_ && file_.text() != saved_.text()) {
    throw BadInput("saving would undo what you have typed in the file; {}, or save a copy",
                   file_error_.empty() ? "wait until its scene has been read" : "mend that first");
  }
  file_.save(text);
  copy_ = saved_ = WorkingCopy(text, shot_);
  file_error_.clear();
  note_unsaved(text);
  std::error_code ignored;
  fs::remove(std::exchange(taken_offer_, {}), ignored);
  notice_.clear();
  summarize();
  announce();
}

std::optional<Pick> Session::pick(uint32_t x, uint32_t y) {
  std::unique_lock lock(mutex_);
  const LoadedShot shot = shot_;
  lock.unlock();
  std::optional<Pick> pick = picker_.pick(shot, x, y);
  lock.lock();
  if (pick && pick->is_emitter && glowing_.insert(pick->object).second) {
    summarize();
    announce();
  }
  return pick;
}

// The changes are rescued before the wait for the farm, and the page can make no more meanwhile.
std::string Session::close() {
  const std::lock_guard lock(mutex_);
  std::string note;
  try {
    if (is_unsaved_)
      note = fmt::format("The page's last changes were not saved, so they are in {}.",
                         unsaved_.rescue(copy_.text()).string());
    unsaved_.forget();
  } catch (const std::exception& error) {
    note = keeping_failure_.empty()
               ? fmt::format("The page's last changes are kept for the next `ferry live`: {}.",
                             error.what())
               : fmt::format("The page's last changes are lost: {}.", error.what());
  }
  if (is_sending_final_)
    note += fmt::format("{}The farm has not acknowledged the final.", note.empty() ? "" : "\n");
  const std::string of_job = previewer_.close();
  return note + (note.empty() || of_job.empty() ? "" : "\n") + of_job;
}

// Throws before it has changed anything.
void Session::adopt(WorkingCopy copy) {
  std::string text = copy.text();
  LoadedShot next;
  try {
    next = read_(text);
  } catch (const BadInput&) {
    if (copy.scene() == shot_.scene->id) throw;
    next.scene = shot_.scene;
  }
  if (next.scene->id != copy.scene()) {
    if (!copy.follow_scene(read_)) {
      warn_of(fmt::format("some of the page's changes do not fit the scene; all are in {}",
                          unsaved_.rescue(text).string()));
    }
    text = copy.text();
    next = read_(text);
  }
  if (next.scene->id != shot_.scene->id) glowing_ = next.scene->glowing;
  choose_layers(next.shot);
  if (next.shot.width != shot_.shot.width || next.shot.height != shot_.shot.height) region_.reset();
  shot_ = std::move(next);
  light_ids_.follow(copy_.shown_lights_in(copy), shot_.shot.lights.size());
  copy_ = std::move(copy);
  render();  // The farm works while this waits for the disk.
  note_unsaved(text);
}

void Session::adopt_undoably(WorkingCopy copy, const std::string& gesture) {
  WorkingCopy before = copy_;
  adopt(std::move(copy));
  if (gesture.empty() || gesture != gesture_) history_.push(std::move(before));
  gesture_ = gesture;
}

void Session::adopt_text(const std::string& text) {
  adopt_undoably(WorkingCopy(text, read_(text)), "");
}

void Session::summarize() {
  summary_ = summarize_shot(shot_.shot, copy_, saved_, light_ids_, glowing_,
                            {sought_, soloed_light_, soloed_emitter_});
  summary_["up_axis"] = shot_.up_axis == UpAxis::kZ ? "z" : "y";
}

void Session::render() {
  Edit edit{++edit_, shot_, region_};
  if (!light_ids_.has(soloed_light_)) soloed_light_ = 0;
  if (soloed_light_ != 0) darken_all_but_light(light_ids_.index_of(soloed_light_), edit.whole.shot);
  if (!soloed_emitter_.empty() &&
      !settings_by_object(shot_.shot, glowing_).contains(soloed_emitter_))
    soloed_emitter_.clear();
  if (!soloed_emitter_.empty()) darken_all_but_emitter(soloed_emitter_, edit.whole.shot);
  edit.is_solo = soloed_light_ != 0 || !soloed_emitter_.empty() || !screen_.soloed().empty();
  summarize();
  screen_.prepare(edit);
  previewer_.render(std::move(edit));
  progress_ = {{"job", 0}, {"done", 0}, {"is_over", false}, {"trouble", ""}};
  announce();
}

void Session::take_news(const Edit& edit, const Previewer::News& news) {
  const std::lock_guard lock(mutex_);
  const Json progress = {{"job", news.job},
                         {"done", news.progress},
                         {"is_over", news.is_over},
                         {"trouble", news.trouble}};
  if (edit.number != edit_ || progress == progress_) return;
  progress_ = progress;
  announce();
}

void Session::tell_of_trouble(const std::string& trouble) {
  // `close` holds the lock while it waits for the thread that is in trouble.
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock.owns_lock() || progress_["is_over"]) return;
  progress_["trouble"] = trouble;
  announce();
}

void Session::announce() {
  ++version_;
  on_change_();
}

}  // namespace ferry

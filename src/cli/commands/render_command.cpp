#include <malloc.h>
#include <tbb/task_arena.h>

#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>
#include <numeric>

#include "base/system/file.h"
#include "base/system/notes.h"
#include "base/system/resources.h"
#include "base/system/settled_bytes.h"
#include "base/units.h"
#include "cli/commands/commands.h"
#include "cli/commands/readable_scene.h"
#include "cli/options/display_option.h"
#include "cli/options/finishing_options.h"
#include "cli/options/options.h"
#include "cli/options/passes.h"
#include "cli/options/shot_options.h"
#include "cli/output/progress_bar.h"
#include "client/scene_outline.h"
#include "render/image/darkness_check.h"
#include "render/image/deep_image.h"
#include "render/image/image_output.h"
#include "render/reference.h"
#include "shading/shot/light_cache_shot.h"

namespace ferry {
namespace {

using Clock = ProgressBar::Clock;

// For the colours that are shown, their codes, and the file.
constexpr uint64_t kPngBytesAPixel = 20;

struct RenderOptions {
  std::string scene;
  std::string output;
  std::string stats;
  ImportOptions import;
  ShotOptions shot;
  FramesOption frames;
  DisplayOption display;
  FinishingOptions finishing;
  ThreadsOption threads;
  FarmOption farm;
  uint64_t memory = 0;
  bool preload = false;
  // Rays then go by the map alone, which is slower: see ReferenceOptions::merging. Turn it on to
  // measure the top, or to rule it out as the cause of a fault. See journal/one-tree.md.
  bool no_merged_tree = false;
};

double seconds_since(Clock::time_point start) {
  return std::chrono::duration<double>(Clock::now() - start).count();
}

Bytes load_shot_blob(const ChosenShot& chosen, const ReadableScene& scene, const BlobId& id) {
  for (const Bytes& file : *chosen.files) {
    if (BlobId::of(file) == id) return file;
  }
  return scene.blobs().read(id);
}

struct Training {
  TrainedCache cache;
  double cpu_seconds = 0;
};

Training train(const Frame& training, Reference& reference) {
  const double before = cpu_seconds_used();
  ProgressBar bar("Training the light cache");
  TrainedCache cache = reference.train(training, [&](double share) { bar.update(share, ""); });
  return {std::move(cache), cpu_seconds_used() - before};
}

ReferenceResult trace(const Frame& frame, Reference& reference, Viewer* viewer,
                      const std::string& deep_exr) {
  const uint32_t samples = frame.shot.samples;
  const auto paths = static_cast<double>(frame.shot.window().area() * samples);
  const Clock::time_point start = Clock::now();
  ProgressBar bar("Rendering");
  return reference.render(
      frame,
      [&](const Image& image, const PixelRect& tile, uint64_t paths_done) {
        if (viewer != nullptr) viewer->show(image, tile);
        const auto done = static_cast<double>(paths_done);
        bar.update(done / paths,
                   fmt::format("{} of {} samples, {}/s", format_count(done), format_count(paths),
                               format_count(done / seconds_since(start))));
      },
      deep_exr);
}

nlohmann::ordered_json describe_visits(std::vector<uint64_t> visits) {
  std::ranges::sort(visits, std::greater());
  const auto hottest = static_cast<ptrdiff_t>((visits.size() + 19) / 20);
  const uint64_t total = std::reduce(visits.begin(), visits.end());
  const uint64_t hot = std::reduce(visits.begin(), visits.begin() + hottest);
  return {{"total", total},
          {"hottest_5_percent_share",
           static_cast<double>(hot) / static_cast<double>(std::max<uint64_t>(total, 1))}};
}

void write_stats(const ReferenceResult& result, const Training& training, double wall_seconds,
                 const std::string& path) {
  nlohmann::ordered_json stats = {{"paths", result.counts.paths},
                                  {"rays", result.counts.rays},
                                  {"merged_rays", result.counts.merged_rays},
                                  {"wall_s", wall_seconds},
                                  {"cpu_s", cpu_seconds_used()},
                                  {"tracing_s", result.tracing_seconds},
                                  {"tracing_cpu_s", result.tracing_cpu_seconds},
                                  {"loading_cpu_s", result.loading_cpu_seconds},
                                  {"texture_bytes", result.counts.texture_bytes},
                                  {"peak_bytes", peak_resident_bytes()},
                                  {"region_visits", describe_visits(result.counts.region_visits)}};
  if (const TrainedCache& cache = training.cache; cache.table) {
    stats["light_cache"] = {{"paths", cache.counts.paths},
                            {"rays", cache.counts.rays},
                            {"cpu_s", training.cpu_seconds},
                            {"bytes", cache.table->size()}};
  }
  write_file_atomically(path, bytes_of(stats.dump(2) + "\n"));
}

// `loading_bytes` is what loading a frame adds to the process at its peak. The first finds that
// out.
void render_frame(const RenderOptions& options, const ReadableScene& scene, Reference& reference,
                  FrameNumber number, const Pass& pass, Clock::time_point start,
                  std::optional<uint64_t>& loading_bytes) {
  reference.leave_room(loading_bytes.value_or(0));
  const uint64_t earlier_peak = peak_resident_bytes();
  const uint64_t before = resident_bytes();
  const SceneOutline outline = SceneOutline::of(*scene.index());
  ChosenShot chosen = options.shot.choose(outline.shots, number, pass.import(),
                                          reading_of(options.scene, options.frames));
  options.finishing.request_layers(chosen.shot);
  note_origin(chosen.shot, options.scene, time_of(options.import, number),
              options.shot.import_options(options.import, number).shutter);
  outline.check(chosen.shot, chosen.name);
  const OutputFrame time = time_of(options.import, number);
  const std::string output = numbered(pass.in(options.output), time);
  options.finishing.check(output, chosen.shot.color_space);
  const std::string deep_exr = chosen.shot.aovs.deep ? deep_name_beside(output) : "";
  if (!deep_exr.empty()) check_writable(deep_exr);
  const auto core = std::make_shared<const FrameCore>(
      scene.index(), chosen.shot,
      [&](const BlobId& id) { return load_shot_blob(chosen, scene, id); });
  // An earlier peak is that of a bake, and a later frame's has the caches in it.
  const uint64_t peak = peak_resident_bytes();
  const uint64_t loading_peak = peak > earlier_peak && !loading_bytes ? peak : 0;
  if (!loading_bytes) loading_bytes = loading_peak - min(loading_peak, before);
  const uint64_t finishing = options.finishing.least_bytes(chosen.shot);
  reference.require_room_for(chosen.shot, loading_peak, finishing);
  Training training;
  if (uses_light_cache(chosen.shot))
    training = train({core, training_shot(chosen.shot)}, reference);
  const Frame frame(core, std::move(chosen.shot), training.cache.table);
  Viewer* viewer = options.display.viewer();
  if (viewer != nullptr) viewer->begin(output, blank_image(frame.shot, frame.scene->id()));
  ReferenceResult result = trace(frame, reference, viewer, deep_exr);

  malloc_trim(0);  // The tracers have ended, and writing needs their room.
  options.finishing.write(result.image, frame.shot, output, reference.leave_room(finishing));
  if (!options.stats.empty())
    write_stats(result, training, seconds_since(start), numbered(pass.in(options.stats), time));
  const PixelRect window = frame.shot.window();
  print_note("Wrote {}: {}x{} at {} spp in {}, {} paths/s.\n", names_of_files(output, frame.shot),
             window.width(), window.height(), frame.shot.samples,
             format_duration(seconds_since(start)),
             format_count(static_cast<double>(result.counts.paths) / result.tracing_seconds));
  DarknessCheck darkness(frame.shot);
  darkness.add(result.image);
  if (const std::string warning = darkness.warning(); !warning.empty())
    print_note("warning: {}\n", warning);
}

void check_files_of(const Passes& passes, const RenderOptions& options) {
  if (!passes.can_name(options.output) || !passes.can_name(options.stats)) return;
  const std::vector<OutputFrame> frames = options.frames.times(options.import);
  for (const Pass& pass : passes.all()) {
    check_image_name(pass.in(options.output));
    check_outputs(pass.in(options.output), pass.in(options.stats), frames);
  }
  passes.require_apart(options.output, options.stats, frames);
}

// So that a slip in the last pass costs no tracing of the first.
void check_shots_of(const Passes& passes, const RenderOptions& options, const ReadableScene& scene,
                    FrameNumber frame) {
  if (passes.all().size() == 1) return;
  const SceneOutline outline = SceneOutline::of(*scene.index());
  for (const Pass& pass : passes.all()) {
    const ChosenShot chosen = options.shot.choose(outline.shots, frame, pass.import(),
                                                  reading_of(options.scene, options.frames));
    outline.check(chosen.shot, chosen.name);
  }
}

void render(const RenderOptions& options) {
  Clock::time_point start = Clock::now();
  Passes passes(options.scene, options.import);
  check_files_of(passes, options);
  const uint64_t memory = options.memory > 0 ? options.memory : memory_limit() / 4 * 3;

  const std::vector<FrameNumber>& frames = options.frames.frames();
  for (auto frame = frames.begin(); frame != frames.end();) {
    const ReadableScene scene(options.scene, options.farm, {memory},
                              options.shot.import_options(options.import, *frame),
                              options.shot.moot_warnings());
    const bool were_checked = passes.can_name(options.output) && passes.can_name(options.stats);
    passes.learn(scene.products());
    if (!were_checked) check_files_of(passes, options);
    if (frame == frames.begin()) check_shots_of(passes, options, scene, *frame);
    // The room that an evicted region leaves in one arena is of no use to the threads of another.
    mallopt(M_ARENA_MAX, 1);
    SettledBytes::allow_huge_pages(memory);
    const Merging merging = options.no_merged_tree ? Merging::kOff : Merging::kOn;
    const bool is_exr = std::ranges::all_of(
        passes.all(), [&](const Pass& pass) { return is_exr_name(pass.in(options.output)); });
    Reference reference(scene.blobs(),
                        {memory, options.preload, merging, is_exr ? 0 : kPngBytesAPixel, is_exr});
    const auto end = std::find_if(frame + 1, frames.end(), [&](FrameNumber later) {
      return scene.is_animated() && !options.shot.reads_alike(options.import, *frame, later);
    });
    tbb::task_arena(reference.affordable_threads(memory)).execute([&] {
      std::optional<uint64_t> loading_bytes;
      for (; frame != end; ++frame) {
        for (const Pass& pass : passes.all()) {
          render_frame(options, scene, reference, *frame, pass, start, loading_bytes);
          start = Clock::now();
        }
      }
    });
  }
}

}  // namespace

void add_render_command(CLI::App& program) {
  const auto options = std::make_shared<RenderOptions>();
  CLI::App& command = *program.add_subcommand("render", "Render a frame on this machine");
  command
      .add_option("SCENE", options->scene,
                  "A baked folder, a pbrt, glTF or USD file, or a scene on the farm")
      ->type_name("NAME|PATH")
      ->required();
  add_image_option(command, options->output);
  options->shot.add_to(command);
  options->frames.add_to(command);
  add_import_options(command, options->import);
  options->display.add_to(command);
  options->finishing.add_to(command);
  options->threads.add_to(command);
  add_size_option(command, "--memory", options->memory,
                  "Stay within this, reading the scene as needed, with one thread for "
                  "each 10 MB or else eight (default: three quarters of what there is)");
  command.add_flag("--preload", options->preload,
                   "Read all the geometry first, if it fits, so that tracing is timed alone");
  command.add_flag("--no-merged-tree", options->no_merged_tree,
                   "Do not join the hot regions under one top: slower, with the same pixels");
  command.add_option("--stats", options->stats, "Write counts and times here, as JSON")
      ->type_name("FILE");
  options->farm.add_to(command);
  command.footer("The image is the same, bit for bit, for any --threads, --memory and machine.");
  command.callback([options] {
    if (options->output.empty()) {
      if (options->import.passes.empty() && options->import.settings.empty())
        throw CLI::RequiredError("--output");
      options->output = kPlaceOfProduct;
    }
    options->threads.run([&] { render(*options); });
  });
}

}  // namespace ferry

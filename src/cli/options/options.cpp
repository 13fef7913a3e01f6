#include "cli/options/options.h"

#include <fmt/format.h>
#include <tbb/global_control.h>
#include <tbb/info.h>
#include <tbb/task_arena.h>

#include <charconv>

#include "bake/bake_options.h"
#include "base/error.h"
#include "base/system/resources.h"
#include "base/units.h"
#include "cli/options/passes.h"
#include "coordinator/config/replica_allowance.h"
#include "import/importer.h"
#include "import/parse_number.h"
#include "protocol/memory_budget.h"
#include "render/image/image_output.h"
#include "shading/shot/primvar_layers.h"
#include "shading/shot/shot_json.h"
#include "store/objects/open_store.h"

namespace ferry {
namespace {

constexpr const char* kAllowVariable = "FERRY_ALLOW";

// Each mention adds to what the others and the variable allow.
void add_allow_option(CLI::App& command, Allowance& allowed) {
  add_parsed_option(
      command, "--allow", [&allowed](const std::string& list) { allowed.add(list); },
      fmt::format("Go on without these things, which Ferry cannot render as the file asks, and "
                  "without those of ${}. Each is the name of one control, input or schema, as a "
                  "refusal gives it, or one of these kinds: {}",
                  kAllowVariable, fmt::join(kUnsupportedNames, ", ")))
      ->type_name("KIND|NAME,...|all")
      ->trigger_on_parse();
  command.preparse_callback([&allowed](size_t /*arguments*/) {
    try {
      if (const char* list = std::getenv(kAllowVariable)) allowed.add(list);
    } catch (const BadInput& error) {
      throw BadInput("{}: {}", kAllowVariable, error.what());
    }
  });
}

}  // namespace

CLI::Option* add_parsed_option(CLI::App& command, const std::string& name,
                               std::function<void(const std::string&)> take,
                               const std::string& description) {
  const auto take_or_explain = [name, take = std::move(take)](const std::string& text) {
    try {
      take(text);
    } catch (const BadInput& error) {
      throw BadInput("{}: {}", name, error.what());
    }
  };
  return command.add_option_function<std::string>(name, take_or_explain, description);
}

CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& bytes,
                             const std::string& description) {
  const auto take = [&bytes](const std::string& text) { bytes = parse_size(text); };
  return add_parsed_option(command, name, take, description)
      ->type_name("SIZE")
      ->default_str(bytes > 0 ? format_size(bytes) : "");
}

CLI::Option* add_count_option(CLI::App& command, const std::string& name, uint64_t& count,
                              const std::string& description) {
  const auto take = [&count](const std::string& text) { count = parse_count(text); };
  return add_parsed_option(command, name, take, description)
      ->type_name("N")
      ->default_str(count > 0 ? format_count(static_cast<double>(count)) : "");
}

CLI::Option* add_image_option(CLI::App& command, std::string& path) {
  const auto take = [&path](const std::string& text) {
    if (!text.ends_with(kPlaceOfProduct)) check_image_name(text);
    path = text;
  };
  return command
      .add_option_function<std::string>(
          "-o,--output", take,
          "The image to write: .exr, with every channel in full, or .png, tone mapped")
      ->type_name("FILE");
}

void add_bake_options(CLI::App& command, BakeOptions& options) {
  add_size_option(command, "--memory", options.memory,
                  "Stay within this, however large the source is (default: half of the machine's)");
  add_size_option(
      command, "--region-size", options.region_size,
      "Cut the geometry into pieces of this size (default: 256KB to 4MB, by the scene)");
}

void add_import_options(CLI::App& command, ImportOptions& options) {
  command
      .add_option("--variant", options.variants,
                  "Choose a variant of a USD stage, wherever it has the set or on one prim, as in "
                  "/World/car{paint=red}; it may be repeated")
      ->type_name("SET=VARIANT")
      ->allow_extra_args(false);
  command.add_option("--camera", options.camera, "Look through this camera of a USD stage")
      ->type_name("PRIM");
  const auto add_pass = [&options](const std::string& pass) {
    if (name_of_pass(pass).empty()) throw BadInput("give the name of a RenderPass, or its path");
    if (std::ranges::count(options.passes, name_of_pass(pass), name_of_pass) > 0)
      throw BadInput("two passes have the name {}", name_of_pass(pass));
    options.passes.push_back(pass);
  };
  add_parsed_option(command, "--pass", add_pass,
                    "Render this RenderPass of a USD stage, by its name or its path. It may be "
                    "repeated, and the stage is then read once. The pass's name replaces <pass> in "
                    "the names of the outputs")
      ->type_name("NAME")
      ->trigger_on_parse();
  command
      .add_option("--settings", options.settings,
                  "Use these RenderSettings of a USD stage, by their name or their path")
      ->type_name("PRIM");
  const auto add_layers = [&options](const std::string& names) {
    std::ranges::move(layers_to_bake(parse_aovs(names)), std::back_inserter(options.layers));
  };
  add_parsed_option(command, "--bake-layers", add_layers,
                    "Bake what these layers need of a USD stage: uv, rest, primvar:NAME, "
                    "cryptomatte_asset or cryptomatte_instance, with commas between. Those of its "
                    "own render variables are always baked")
      ->type_name("LIST");
  add_allow_option(command, options.allowed);
  const auto set_time = [&options](const std::string& text) {
    options.frame = parse_number<double>(text);
    if (!options.frame || !std::isfinite(*options.frame)) throw BadInput("must be a number");
  };
  add_parsed_option(command, "--time", set_time,
                    "Read a USD stage or a glTF file at this frame (default: a stage's first, and "
                    "glTF's nodes as they are without animation). It also replaces #### in the "
                    "names of the outputs")
      ->type_name("N");
  command.add_option("--animation", options.animation, "Play only this animation of a glTF file")
      ->type_name("NAME");
  const auto set_rate = [&options](const std::string& text) {
    options.frames_per_second = parse_number<double>(text).value_or(0);
    if (!(options.frames_per_second >= 1e-3)) throw BadInput("must be a positive number");
  };
  add_parsed_option(command, "--fps", set_rate,
                    "Frames in a second of a glTF file's animation (default: 24)")
      ->type_name("N");
}

void add_replicas_option(CLI::App& command, std::function<void(const std::string&)> take) {
  const auto check = [take = std::move(take)](const std::string& text) {
    ReplicaAllowance::parse(text);
    take(text);
  };
  add_parsed_option(command, "--replicas", check,
                    "Whether workers copy hot regions, or what share of the geometry each may "
                    "(default: on, which is as much as its memory has room for)")
      ->type_name("on|off|N%");
}

void add_copies_option(CLI::App& command, std::function<void(uint32_t)> take) {
  const auto parse = [take = std::move(take)](const std::string& text) {
    take(static_cast<uint32_t>(parse_whole_number(text, 2, 3)));
  };
  add_parsed_option(command, "--copies", parse,
                    "How many workers keep each part of a scene or an image (default: 2)")
      ->type_name("2|3");
}

void add_store_option(CLI::App& command, std::function<void(const std::string&)> take) {
  const auto parse = [take = std::move(take)](const std::string& text) {
    take(normal_store_location(text));
  };
  add_parsed_option(command, "--store", parse,
                    "Keep scenes and finished images in this shared folder or S3 bucket, so that "
                    "any number of workers may be lost. The farm remembers it")
      ->type_name("DIR|s3://BUCKET[/PREFIX]");
}

void add_outputs_option(CLI::App& command, std::function<void(const std::string&)> take) {
  const auto parse = [take = std::move(take)](const std::string& text) {
    take(normal_store_location(text, "the place for outputs"));
  };
  add_parsed_option(command, "--outputs", parse,
                    "Where the farm may write the frames of sequences: a folder that every "
                    "coordinator has, or an S3 bucket. The farm remembers it")
      ->type_name("DIR|s3://BUCKET[/PREFIX]");
}

std::optional<uint64_t> parse_worker_memory(const std::string& text) {
  return text == "cgroup" ? std::nullopt : std::optional(parse_size(text));
}

void check_worker_memory(const std::string& option, uint64_t bytes) {
  if (bytes < MemoryBudget::kLeastCap) {
    throw BadInput("{}: {} is too little; a worker needs at least {}", option, format_size(bytes),
                   format_size(MemoryBudget::kLeastCap));
  }
}

void ThreadsOption::add_to(CLI::App& command) {
  const auto take = [this](const std::string& text) {
    chosen_ = static_cast<int>(parse_whole_number(text, 1, kMaxThreads));
  };
  add_parsed_option(command, "--threads", take, "Threads to use (default: one a core)")
      ->type_name("N");
}

int ThreadsOption::count() const {
  return chosen_ > 0 ? chosen_ : std::min(tbb::info::default_concurrency(), cgroup_cores());
}

void ThreadsOption::run(const std::function<void()>& work) const {
  const tbb::global_control limit(tbb::global_control::max_allowed_parallelism, count());
  tbb::task_arena(count()).execute(work);
}

}  // namespace ferry

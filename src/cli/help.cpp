#include "cli/help.h"

namespace ferry {
namespace {

constexpr size_t kHelpColumns = 100;

constexpr const char* kOverview = R"(Examples:
  ferry generate harbor --size 200MB -o harbor
  ferry render harbor --shot waterfront --spp 16 -o waterfront.exr
  ferry submit kitchen.gltf --spp 256 -o kitchen.exr

`ferry COMMAND --help` describes a command.
Exit codes: 0 done, 1 failed, 2 bad usage or bad input, 75 refused for now.
)";

// Each example is shown in the help of the command that it runs. A test parses them all.
constexpr std::string_view kExamples[] = {
    "ferry bake kitchen.gltf -o kitchen",
    "ferry bake day.pbrt night.pbrt -o city --memory 8GB",
    "ferry generate harbor --size 200MB -o harbor",
    "ferry generate harbor --size 20GB --name harbor",
    "ferry generate harbor --size 2GB --production --time 12 --name regatta",
    "ferry info kitchen",
    "ferry info kitchen --verify --json",
    "ferry shot harbor --shot street > night.json",
    "ferry shot kitchen --materials > clay.json",
    "ferry render harbor --shot waterfront --resolution 960x540 --spp 16 -o draft.png",
    "ferry render kitchen --shot night.json --aovs albedo,normal -o night.exr",
    "ferry layer shot.usd --shot dusk.json -o dusk.usda",
    "ferry diff one.exr many.exr",

    "ferry push kitchen.gltf --name kitchen",
    "ferry submit kitchen --shot night.json --spp 256 --supersede -o night.exr",
    "ferry submit kitchen --shot pan.json --frames 1-24 -o pan.####.exr",
    "ferry live harbor --shot night.json",
    "ferry view --spp 16 --allow lights",
    "ferry refine 17 --spp 1024 -o clean.exr",
    "ferry wait 17 -o night.exr --stats night-stats.json",
    "ferry wait 17 --display localhost:14158",
    "ferry preview 17 -o so-far.png",
    "ferry status",
    "ferry status 17 --json",
    "ferry explain 17",
    "ferry verify 17 --crops 32",
    "ferry verify 17 --image night.exr",
    "ferry cancel 17",
    "ferry pause 17",
    "ferry resume 17",
    "ferry priority 17 -5",
    "ferry scenes --farm ann.json",
    "ferry remove kitchen --images",
    "ferry remove --unused",

    "ferry farm up --dir farm --workers 8 --worker-memory 512MB",
    "ferry farm down --dir farm",
    "ferry secrets secrets --hosts c1,c2,c3",
    "ferry token issue ann --secrets secrets --farm https://c1:7480,https://c2:7480 -o ann.json",
    "ferry token revoke ann --secrets secrets",
    "ferry token list --secrets secrets",
    R"(ferry etcd --secrets secrets --data-dir etcd \
    --members c1=c1:7380:7379,c2=c2:7380:7379,c3=c3:7380:7379)",
    R"(ferry coordinator --secrets secrets --listen 0.0.0.0:7400 --http 0.0.0.0:7480 \
    --etcd https://c1:7379,https://c2:7379,https://c3:7379)",
    R"(ferry worker --secrets secrets --listen 0.0.0.0:7410 --coordinators c1:7400,c2:7400 \
    --data-dir /scratch/ferry --memory 16GB)",
    "ferry drain render12",
    "ferry drain render12 --undo",
    "ferry forget render12",
    "ferry backup",
    "ferry backup --list",
    "ferry restore 20270108-020000-3fa2",
    "ferry doctor farm --farm farm.json",
    "ferry doctor worker --config /etc/ferry/ferry.toml",

    "ferry completion fish > ~/.config/fish/completions/ferry.fish",
};

class HelpFormatter final : public CLI::Formatter {
 public:
  // CLI11 indents each line of an option's description, but breaks none.
  std::string make_option_desc(const CLI::Option* option) const override {
    std::string text = option->get_description();
    const size_t width = kHelpColumns - get_column_width();
    for (size_t start = 0; text.size() - start > width;) {
      const size_t end = text.find_last_of(" \n", start + width);
      if (end == std::string::npos || end < start) break;
      text[end] = '\n';
      start = end + 1;
    }
    return text;
  }

  // Nor does it break a long list of choices.
  std::string make_option_opts(const CLI::Option* option) const override {
    std::string text = Formatter::make_option_opts(option);
    const std::string margin = '\n' + std::string(make_option_name(option, false).size() + 3, ' ');
    const size_t width = kHelpColumns - margin.size();
    for (size_t start = 0; text.size() - start > width;) {
      const size_t end = text.rfind('|', start + width - 1);
      if (end == std::string::npos || end < start) break;
      text.insert(end + 1, margin);
      start = end + 1 + margin.size();
    }
    return text;
  }

  std::string make_footer(const CLI::App* command) const override {
    if (command->get_parent() == nullptr) return kOverview;
    std::string text = Formatter::make_footer(command);
    text += text.empty() ? "Examples:\n" : "\nExamples:\n";
    for (const std::string_view example : kExamples) {
      if ((std::string(example) + ' ').starts_with(words_of(command)))
        text += "  " + std::string(example) + '\n';
    }
    return text;
  }
};

}  // namespace

std::string words_of(const CLI::App* command) {
  return command == nullptr ? "" : words_of(command->get_parent()) + command->get_name() + ' ';
}

void set_up_help(CLI::App& program) { program.formatter(std::make_shared<HelpFormatter>()); }

}  // namespace ferry

#include "client/finishing/ocio_transform.h"

#include <tbb/task_arena.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/system/child_process.h"
#include "render/image/layer_names.h"
#include "shading/shot/aovs.h"

namespace ferry {

extern const char* const kOcioScript;

namespace {

// Cryptomatte's channels are named like colours, but hold ids. The shadow catcher's are factors,
// but an expression may have that name in a shot that lacks the layer.
std::vector<ChannelTriple> color_layers(const Image& image, const Aovs& aovs) {
  std::vector<ChannelTriple> layers = {color_channels("")};
  for (const auto& [name, values] : image.channels) {
    const bool is_factor = aovs.shadow_catcher && is_in_layer(name, kCatcherLayer);
    if (name.ends_with(".R") && !name.starts_with("Crypto") && !is_factor)
      layers.push_back(color_channels(name.substr(0, name.size() - 2)));
  }
  return layers;
}

}  // namespace

void OcioTransform::check(std::optional<ColorSpace> source) const { run(source, {}); }

DisplaySignal OcioTransform::view(const Image& image) const {
  DisplaySignal signal{.colors = light_to_show(image)};
  signal.is_srgb = run(image.color_space, signal.colors).at("is_srgb");
  return signal;
}

void OcioTransform::convert(Image& image, const Aovs& aovs) const {
  nlohmann::json answer;
  for (const ChannelTriple& layer : color_layers(image, aovs)) {
    std::vector<Rgb> colors = image.colors(layer);
    answer = run(image.color_space, colors);
    image.set_colors(layer, colors);
  }
  ColorSpaceFacts& space = image.converted_to.emplace(ColorSpaceFacts{answer.at("interop_id")});
  if (answer.contains("chromaticities"))
    space.chromaticities = answer["chromaticities"].get<Chromaticities>();
  image.attributes[kOcioSpaceAttribute] = choice_.space;
}

nlohmann::json OcioTransform::run(std::optional<ColorSpace> source, std::span<Rgb> colors) const {
  const nlohmann::json request = {{"config", choice_.config},
                                  {"display", choice_.display},
                                  {"view", choice_.view},
                                  {"space", choice_.space},
                                  {"source", source ? facts_of(*source).interop_id : ""},
                                  {"threads", tbb::this_task_arena::max_concurrency()}};
  const std::span<uint8_t> bytes(reinterpret_cast<uint8_t*>(colors.data()), colors.size_bytes());
  File pixels = create_file_in_memory("pixels");
  pixels.write_at(0, bytes);
  const File output = create_file_in_memory("answer");
  // With -I, a studio's PYTHONPATH cannot bring in another version of the library.
  ChildProcess python({python_, "-I", "-c", kOcioScript,
                       request.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)},
                      {{STDIN_FILENO, &pixels}, {STDOUT_FILENO, &output}});
  if (python.wait() != 0) throw Failure("OpenColorIO failed, in {}", python_.string());

  Bytes text(output.size());
  output.read_at(0, text);
  nlohmann::json answer = nlohmann::json::parse(text);
  if (answer.contains("error"))
    throw BadInput("the OpenColorIO config {}: {}", choice_.config,
                   answer["error"].get<std::string>());
  pixels.read_at(0, bytes);
  return answer;
}

}  // namespace ferry

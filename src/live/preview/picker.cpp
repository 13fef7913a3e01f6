#include "live/preview/picker.h"

#include "client/jobs.h"
#include "shading/camera/camera.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

constexpr std::chrono::seconds kPatience{10};

// One ray from the middle of the lens through the middle of the pixel, as the shutter opens.
Shot probe_of(const Shot& shot, uint32_t x, uint32_t y) {
  Shot probe{.camera = shot.camera,
             .filter = {PixelFilter::Shape::kBox, 0.01},
             .width = shot.width,
             .height = shot.height,
             .samples = 1,
             .bounces = 0,
             .hair_bounces = 0,
             .volume_bounces = 0,
             .crop = PixelRect{x, y, x + 1, y + 1},
             .aovs = {.normal = true, .depth = true, .cryptomatte = true}};
  probe.objects = shot.objects;
  // A holdout has nothing in any layer, but is a surface to aim at.
  for (auto& object : probe.objects) object.holdout = object.shadow_catcher = std::nullopt;
  probe.camera.lens_radius = 0;
  probe.camera.motion = {};
  probe.shutter_range.fill(shot.shutter_range[0]);
  check_shot(probe, "the pixel to pick");
  return probe;
}

}  // namespace

std::optional<Pick> Picker::pick(const LoadedShot& shot, uint32_t x, uint32_t y) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) throw RefusedForNow("the farm has yet to answer the last click");
  const Shot probe = probe_of(shot.shot, x, y);
  const auto deadline = FarmClient::Clock::now() + kPatience;
  const pb::JobInfo job =
      chain_.submit({.shot = probe, .scene = shot.scene}, [] { return true; }).value();
  ImageAssembler assembler(farm_, job, {.has_manifest = false});
  await_job(farm_, job, &assembler, [&](const pb::JobInfo& news) {
    if (FarmClient::Clock::now() > deadline)
      throw RefusedForNow("the farm has not traced the click: {}", news.reason());
  });

  const auto value = [&](const char* channel) { return assembler.image().channels.at(channel)[0]; };
  if (value("A") == 0) return std::nullopt;
  const Ray ray = Camera(probe, probe.camera.position).ray(x, y, {0.5, 0.5}, {});
  const auto object = std::bit_cast<NameId>(value("CryptoObject00.R"));
  const auto& names = shot.scene->objects.all();
  const auto name =
      std::ranges::find_if(names, [&](const std::string& one) { return name_id(one) == object; });
  return Pick{probe.camera.position + to_double(ray.origin) +
                  to_double(ray.direction) * double{value("depth.Z")},
              {value("normal.X"), value("normal.Y"), value("normal.Z")},
              name != names.end() ? *name : fmt::format("{:08x}", object),
              name != names.end() && value("R") + value("G") + value("B") > 0};
}

}  // namespace ferry

#include "render/shade/vertices.h"

#include "render/shade/panes.h"
#include "render/shade/shadow_rays.h"
#include "render/shade/tangents.h"

namespace ferry {
namespace {

// The least roughness that `regularize` leaves after a diffuse bounce.
constexpr float kRegularRoughness = 0.4f;

// Leans a shading normal straight back until the mirror direction clears the true surface. Whatever
// is above both normals is then above the leaned one too.
WideVec3 keep_reflection_above(const WideVec3& shading, const WideVec3& geometric,
                               const WideVec3& wo) {
  const WideVec3 mirror = shading * (2 * dot(shading, wo)) - wo;
  const Floats up = dot(geometric, wo);
  const Floats least = min(0.01f, 0.9f * up);
  const Mask clears = dot(mirror, geometric) >= least && dot(shading, wo) > 0;
  if (!any(!clears)) return shading;
  // At an angle t from the true normal, the mirror direction's height is out sin 2t + up cos 2t.
  const WideVec3 outward = normalize_or(shading - geometric * dot(shading, geometric), WideVec3{});
  const Floats out = dot(outward, wo);
  const Floats squared = max(square(out) + square(up), 1e-30f);
  const Floats cos_twice = (up * least - out * safe_sqrt(squared - square(least))) / squared;
  const WideVec3 leaned = outward * safe_sqrt(1 - cos_twice) + geometric * safe_sqrt(1 + cos_twice);
  return select(clears, shading, normalize_or(leaned, geometric));
}

// The lanes whose coat and base have different normals.
Mask has_two_normals(const TexturedSurfaces& surfaces) {
  if (!any(surfaces.smoothly_coated)) return false;
  return surfaces.smoothly_coated && surfaces.bumped &&
         gather(surfaces.parameters, &SurfaceParameters::coat_weight) > 0;
}

WideVec3 top_normal(const TexturedSurfaces& surfaces) {
  return select(has_two_normals(surfaces), surfaces.coat_normal, surfaces.normal);
}

// About a shading normal on the viewer's `side`.
BasisOf<Floats> shading_basis(const TexturedSurfaces& surfaces, const WideVec3& normal,
                              const WideVec3& geometric, Floats side, const WideVec3& wo,
                              Mask hair = false) {
  auto basis = BasisOf<Floats>::around(keep_reflection_above(normal * side, geometric * side, wo));
  if (surfaces.extras) follow_tangents(surfaces, basis);
  if (any(hair)) follow_fibres(hair, surfaces.tangent, wo, basis);
  return basis;
}

// Keeps the lesser alpha above what the `least` roughness gives. glTF's model never goes below it.
void limit_anisotropy(float& anisotropy, float roughness, float least) {
  const float most = 1 - square(least / roughness);
  anisotropy = clamp(anisotropy, -most, most);
}

// Lights are sampled from the near side of the surface. This points a shadow ray that starts
// elsewhere, such as on the far side, at the same place on the light.
void aim_again(ShadowRay& shadow, Vec3d near_side) {
  const Vec3d direction = to_double(shadow.ray.direction);
  const Vec3d to_light = near_side - shadow.ray.start() + direction * to_double(shadow.distance);
  shadow.ray.direction = to_float(normalize_or(to_light, direction));
  shadow.distance = to_float(length(to_light) * (1 - 0x1p-20));
}

WideRgb without(const WideRgb& whole, const WideRgb& part) {
  const WideRgb rest = whole - part;
  return {max(0, rest.r), max(0, rest.g), max(0, rest.b)};
}

Sight sight_of(bool is_diffuse, float height) {
  if (is_diffuse) return height < 0 ? Sight::kTranslucency : Sight::kDiffuse;
  return height < 0 ? Sight::kRefraction : Sight::kReflection;
}

// As PathRay::specular_share, which is rounded down.
Floats specular_share(const WideRgb& whole, const WideRgb& diffuse) {
  const auto share = [](Floats part, Floats all) { return select(all > 0, part / all, 0); };
  const Floats most =
      max(share(diffuse.r, whole.r), max(share(diffuse.g, whole.g), share(diffuse.b, whole.b)));
  return floor(clamp(1 - most, 0, 1) * 255);
}

// Changes the two numbers that choose a light, and returns the weight that makes up for it. MIS
// goes on by the usual odds on both sides, so no next ray needs to know of these.
Floats choose_by(const LearnedOdds& learned, Floats& high, Floats& low) {
  PerLane<Vec3f> chosen;
  for (const int lane : learned.lanes) {
    const auto [number, weight] =
        learned.odds[lane].choose(to_double(high[lane]) + to_double(low[lane]) * 0x1p-24);
    const double steps = std::floor(number * 0x1p24);
    chosen[lane] = {to_float(steps * 0x1p-24),
                    min(to_float(number * 0x1p24 - steps), kOneMinusEpsilon), weight};
  }
  const WideVec3 all = gather([&](int lane) { return chosen[lane]; });
  high = select(learned.lanes, all.x, high);
  low = select(learned.lanes, all.y, low);
  return select(learned.lanes, all.z, 1);
}

}  // namespace

// The ray cone has recorded the sum of the GGX alphas along the path, with one for a diffuse
// bounce.
void regularize(const Frame& frame, const Packet& packet, TexturedSurfaces& surfaces) {
  const float from_camera = ShortFloat(frame.camera.pixel_spread()).value();
  const Floats alphas = clamp((packet.cone_spread - from_camera) / kSpreadPerRoughness, 0, 1);
  const Floats least = kRegularRoughness * sqrt(alphas);
  uint32_t panes = 0;
  for (const int lane : packet.live&& least > 0) {
    SurfaceParameters& surface = surfaces.parameters[lane];
    if (surface.thin_walled != 0 &&
        square(max(surface.roughness, 0.0f)) < VisibleFacets::kLeastAlpha)
      panes |= 1U << lane;
    surface.roughness = max(surface.roughness, least[lane]);
    surface.coat_roughness = max(surface.coat_roughness, least[lane]);
  }
  surfaces.panes = Mask::of_bits(panes);
  if (!surfaces.extras) return;
  for (const int lane : packet.live&& least > 0) {
    SurfaceExtras& extras = (*surfaces.extras)[lane];
    extras.hair_roughness = max(extras.hair_roughness, least[lane]);
    extras.hair_radial_roughness = max(extras.hair_radial_roughness, least[lane]);
    if (extras.anisotropy_model == AnisotropyModel::kGltf) continue;
    limit_anisotropy(extras.anisotropy, surfaces.parameters[lane].roughness, least[lane]);
    limit_anisotropy(extras.coat_anisotropy, surfaces.parameters[lane].coat_roughness, least[lane]);
  }
}

Vertices::Vertices(const Frame& frame, const Packet& packet, Mask lanes, const SurfacePoints& point,
                   const TexturedSurfaces& surfaces, Words unlinked, Words unblocked)
    : frame_(frame),
      packet_(packet),
      point_(point),
      parameters_(surfaces.parameters),
      solids_(surfaces.solids),
      strips_(surfaces.strips),
      hair_(surfaces.extras ? lanes && is_hair(*surfaces.extras) : false),
      side_(select(dot(packet.ray.direction, point.normal) <= 0, Floats(1), Floats(-1))),
      bulge_(surfaces.bulge * side_),
      basis_(shading_basis(surfaces, top_normal(surfaces), point.normal, side_,
                           -packet.ray.direction, hair_)),
      bsdf_(lanes && !hair_, surfaces.parameters, local_wo(), side_ > 0, surfaces.panes,
            surfaces.extras ? &*surfaces.extras : nullptr, tilted_base(surfaces), strips_),
      receiver_normal_(
          select(bsdf_.spreads_through() || hair_, 0, Octahedral<8>::encode(basis_.normal))),
      unlinked_(unlinked),
      unblocked_(unblocked),
      sampler_(packet.sampler(frame)) {
  if (any(surfaces.bumped)) follow_bumps(surfaces);
  if (any(hair_)) {
    const WideVec3 outward = basis_.to_local(surfaces.round_normal);
    bsdf_.add_hair(hair_, local_wo(), normalize_or(WideVec3{0, outward.y, outward.z}, {}).y,
                   surfaces.parameters, *surfaces.extras);
  }
}

std::optional<TiltedBase> Vertices::tilted_base(const TexturedSurfaces& surfaces) const {
  const Mask lanes = has_two_normals(surfaces);
  if (!any(lanes)) return std::nullopt;
  // A mirror reflection must clear the coat's horizon as well as the triangle's.
  const WideVec3 wo = -packet_.ray.direction;
  const WideVec3 leaned = keep_reflection_above(surfaces.normal * side_, basis_.normal, wo) * side_;
  const auto [tangent, bitangent, normal] =
      shading_basis(surfaces, leaned, point_.normal, side_, wo);
  return TiltedBase{
      lanes, {basis_.to_local(tangent), basis_.to_local(bitangent), basis_.to_local(normal)}};
}

// The basis has been leaned back for the sake of mirror reflections. Diffuse reflection needs none
// of that, and a steep bump would get the light of a gentle one. So it keeps the bump's own normal,
// and is as bright from every side.
void Vertices::follow_bumps(const TexturedSurfaces& surfaces) {
  const WideVec3 normal = surfaces.normal * side_;
  const Mask leaned = surfaces.bumped && !(length_squared(basis_.normal - normal) == 0);
  if (any(leaned)) bsdf_.tilt_diffuse(leaned, basis_.to_local(normal));
}

WideRay Vertices::spawn(const WideVec3& direction) const {
  const WideRay stepped = point_.spawn(direction, frame_.has_fine_rays);
  if (!any(point_.retreat > 0)) return stepped;
  const Mask retreats = point_.retreat > 0 && dot(direction, point_.normal) * side_ >= 0;
  const WideRay back =
      ray_from(point_.position - to_double(packet_.ray.direction) * to_double(point_.retreat),
               direction, true);
  return {select(retreats, back.origin, stepped.origin), direction,
          select(retreats, back.excess, stepped.excess)};
}

// For the lanes whose rough lobes have scattered toward `wi`. The others keep their path's states,
// and so does the way out of a walk, since the way in was its event.
PerLane<PathStates> Vertices::states_toward(Mask lanes, const WideVec3& wi, int draw_from,
                                            auto diffuse_share) const {
  const PathLayers& layers = *frame_.film.paths();
  PerLane<PathStates> states;
  for (int lane = 0; lane < kLaneCount; ++lane) states[lane] = packet_.paths[lane]->states;
  lanes = lanes && gather([&](int lane) {
            return packet_.paths[lane]->role != PathRay::Role::kWalk &&
                   !layers.are_settled(states[lane]);
          });
  for (const int lane : lanes&& hair_) states[lane] = layers.after(states[lane], PathEvent::kHair);
  if (!any(lanes && !hair_)) return states;
  const WideRgb diffuse = diffuse_share();
  const auto [coat, sheen] = layers.tells_reflections_apart() ? bsdf_.shares_of_coat_and_sheen(wi)
                                                              : std::array<WideRgb, 2>{};
  const std::array<Floats, 4> u = draw(kLobeNumbers);
  for (const int lane : lanes && !hair_) {
    const LobeShares lobes{wi.z[lane] < 0, in_lane(diffuse, lane), in_lane(coat, lane),
                           in_lane(sheen, lane)};
    states[lane] = layers.after(states[lane], lobes, {u[draw_from][lane], u[draw_from + 1][lane]});
  }
  return states;
}

PerLane<PathStates> Vertices::states_after(Mask lanes, const BsdfSamples& sample,
                                           Mask is_diffuse) const {
  PerLane<PathStates> states = states_toward(lanes && sample.pdf > 0, sample.wi, 2, [&] {
    if (frame_.objects.tells_lobes_apart())
      return WideRgb::gray(select(is_diffuse, Floats(1), Floats(0)));
    return bsdf_.evaluate_diffuse(sample.wi) / bsdf_.evaluate(sample.wi).value;
  });
  for (const int lane : lanes && !(sample.pdf > 0)) {
    const PathEvent mirror = sample.is_of_coat[lane] ? PathEvent::kSmoothCoat : PathEvent::kMirror;
    states[lane] = frame_.states_after(*packet_.paths[lane],
                                       sample.wi.z[lane] < 0 ? PathEvent::kSmoothGlass : mirror);
  }
  return states;
}

// Takes out of `value` the lobes that each light does not light, and out of `diffuses` the lanes
// whose diffuse lobe is one. Returns the lanes in which no ray from the BSDF can find the light.
Mask Vertices::keep_lit_lobes(const PerLane<LightOrigin>& origins, const WideVec3& wi,
                              WideRgb& value, Mask& diffuses) const {
  const auto is_only_sampled = [&](int lane) { return origins[lane].traits.is_only_sampled(); };
  if (!frame_.has_unshaded_lights && !any(gather(is_only_sampled))) return false;
  const ObjectRules& rules = frame_.objects;
  const auto shows = [&](int lane, Sight above, Sight below) {
    return origins[lane].object == 0 ||
           rules.sees(wi.z[lane] < 0 ? below : above, origins[lane].object);
  };
  const Mask counted =
      gather([&](int lane) { return is_counted_through(lane, wi.z[lane], origins[lane].traits); });
  const Mask glints = !counted && gather([&](int lane) {
    return origins[lane].traits.visible_in_reflections &&
           shows(lane, Sight::kReflection, Sight::kRefraction);
  });
  diffuses = gather([&](int lane) { return shows(lane, Sight::kDiffuse, Sight::kTranslucency); });
  if (any(!glints || !diffuses)) {
    const WideRgb diffuse = bsdf_.evaluate_diffuse(wi);
    value = select(glints, value, diffuse);
    value = select(diffuses, value, without(value, diffuse));
  }
  return counted || gather([&](int lane) {
           return is_only_sampled(lane) ||
                  (origins[lane].object != 0 && rules.is_only_sampled(origins[lane].object));
         });
}

// A light's factors on diffuse and on other lobes, less what BSDF rays will find of them. The
// weight goes into `value`. Returns the factor that the diffuse lobes then have within that.
Floats Vertices::apply_lobe_factors(const PerLane<LightOrigin>& origins, const WideVec3& wi,
                                    WideRgb& value, Floats& weight) const {
  if (!frame_.lights.has_lobe_factors()) return 1;
  const Floats diffuse = gather([&](int lane) { return origins[lane].traits.diffuse; });
  const Floats specular = gather([&](int lane) { return origins[lane].traits.specular; });
  const Floats left_to_rays = min(diffuse, specular) * (1 - weight);
  const WideRgb of_diffuse = bsdf_.evaluate_diffuse(wi);
  const Floats surplus_left =
      max(0, specular - diffuse) * (1 - weight) * specular_share(value, of_diffuse) / 255;
  const WideRgb of_rest =
      without((value - of_diffuse) * (specular - left_to_rays), value * surplus_left);
  const Mask scaled = !(diffuse == 1 && specular == 1);
  value = select(scaled, of_diffuse * (diffuse - left_to_rays) + of_rest, value);
  weight = select(scaled, 1, weight);
  return select(scaled, diffuse - left_to_rays, 1);
}

// A fibre sends nearly all its light into a tenth of the sphere, so most of its shadow rays would
// carry next to none. Russian roulette spares those. Returns the factor on each ray's light.
Floats Vertices::thin_out_shadows(const WideRgb& value) const {
  constexpr float kFullValue = 0.01f;  // See journal/curves.md.
  const Floats chance = min(max_component(value) / kFullValue, 1);
  return select(hair_, select(draw(kFibreNumbers)[0] < chance, 1 / chance, Floats(0)), Floats(1));
}

Mask Vertices::sample_lights(Texturing& texturing, const LearnedOdds* learned) const {
  if (!any(bsdf_.spreads())) return false;
  std::array<Floats, 4> u = draw(kLightNumbers);
  const Floats against_odds = learned != nullptr ? choose_by(*learned, u[2], u[3]) : 1;
  const WideRay near_side = point_.spawn(point_.normal * side_, frame_.has_fine_rays);
  const Receivers receivers = PathRay::receiver_at(near_side, receiver_normal_, unlinked_,
                                                   packet_.times_for_lights(frame_));
  PerLane<LightOrigin> origins;
  const LightSamples light =
      frame_.lights.sample(bsdf_.spreads(), receivers, {u[0], u[1]}, {u[2], u[3]}, origins);
  const WideVec3 wi = basis_.to_local(light.direction);
  const Mask agree = normals_agree(light.direction, wi);
  // The shadow terminator: a light that is over the smooth surface's horizon may be under the flat
  // triangle's. Its shadow ray then starts from the smooth surface. No BSDF ray goes that way.
  const Mask retreats = point_.retreat > 0;
  const Mask lifted = !agree && wi.z > 0 && bulge_ > 2 * point_.clearance;
  const Mask lit = light.pdf > 0 && (agree || lifted);

  BsdfValues bsdf = bsdf_.evaluate(wi);
  Mask diffuses = true;
  const Mask only_sampled = keep_lit_lobes(origins, wi, bsdf.value, diffuses);
  // Rounded as the ray's record would round it, so that the two weights add up to one.
  const Mask has_no_rival = light.is_delta || lifted || only_sampled;
  Floats weight = select(has_no_rival, 1, mis_weight(light.pdf, ShortFloat::rounded(bsdf.pdf)));
  const Floats on_diffuse = apply_lobe_factors(origins, wi, bsdf.value, weight);
  if (any(hair_)) weight = weight * thin_out_shadows(packet_.throughput * bsdf.value * weight);
  if (learned != nullptr) weight = weight * against_odds;
  const WideRgb arriving =
      packet_.throughput * bsdf.value * frame_.colors(light.radiance) *
      (weight / light.pdf * to_float(frame_.shot.camera.exposure) * packet_.unscattered);
  WideRay rays = spawn(light.direction);
  Words lift = 0;
  if (any(lifted)) {
    lift = Octahedral<8>::encode(point_.normal * side_);
    const WideVec3 step = Octahedral<8>::decode(lift) * bulge_;
    const WideRay above =
        ray_from(spawn(point_.normal * side_).start() + to_double(step), step, true);
    rays.origin = select(lifted, above.origin, rays.origin);
    rays.excess = select(lifted, above.excess, rays.excess);
  }
  const Mask moved = (wi.z < 0 || lifted || retreats) && light.distance < kInfinity;
  std::optional<PerLane<PathStates>> states;
  if (frame_.film.paths()) {
    states = states_toward(lit, wi, 0, [&] {
      return select(diffuses, bsdf_.evaluate_diffuse(wi), WideRgb{}) / (bsdf.value / on_diffuse);
    });
  }
  uint32_t lacking = 0;
  std::optional<SolidStack> beyond;
  for (const int lane : lit && !is_black(arriving)) {
    ShadowRay& shadow = packet_.result(lane).shadows.emplace_back();
    copy_lane(rays, lane, shadow.ray);
    if (states) shadow.states = (*states)[lane];
    shadow.distance = light.distance[lane];
    shadow.light = in_lane(arriving, lane);
    shadow.leaves_fibre = hair_[lane];
    if (lifted[lane])
      shadow.step = {static_cast<uint16_t>(lift[lane]), bulge_[lane] * (1 - 0x1p-16f)};
    if (moved[lane]) aim_again(shadow, in_lane(near_side, lane).start());
    // What solid glass sends inward is a view of the light, which its far side refracts again. Were
    // that side to let this ray by, the light would be sampled at both.
    if (frame_.has_unshaded_lights && heads_inside(lane, wi.z[lane])) {
      origins[lane].traits.casts_shadows = true;
      origins[lane].traits.blockers = ObjectRules::kEveryObject;
    }
    const SolidStack* solids = &packet_.paths[lane]->solids;
    if (changes_solids(lane, wi.z[lane])) {
      cross_solid(lane, beyond.emplace(*solids));
      solids = &*beyond;
    }
    if (!finish_shadow(frame_, *solids, {origins[lane], in_lane(light.radiance, lane)},
                       {texturing, lane}, *packet_.landings[lane]))
      lacking |= 1U << lane;
  }
  return Mask::of_bits(lacking);
}

// A rough sample stands for all the lobes that spread. If they do not see the same objects, it is
// made to stand for the diffuse ones or for the others, by chance. Returns the lanes that are
// diffuse.
Mask Vertices::choose_diffuse(const BsdfSamples& sample, WideRgb& carried) const {
  if (!frame_.objects.tells_lobes_apart()) return false;
  const WideRgb whole = bsdf_.evaluate(sample.wi).value;
  const WideRgb diffuse = bsdf_.evaluate_diffuse(sample.wi);
  const WideRgb rest = without(whole, diffuse);
  const Floats chance = max_component(diffuse) / (max_component(diffuse) + max_component(rest));
  const Mask is_diffuse = sample.pdf > 0 && draw(kSightNumbers)[0] < chance;
  const WideRgb weight = select(is_diffuse, diffuse / chance, rest / (1 - chance)) / sample.pdf;
  carried = select(sample.pdf > 0 && !is_black(carried), packet_.throughput * weight, carried);
  return is_diffuse;
}

Mask Vertices::sample_bsdfs(Mask glowing) const {
  const std::array<Floats, 4> u = draw(kBsdfNumbers);
  const BsdfSamples sample = bsdf_.sample({u[0], u[1]}, u[2]);
  const WideVec3 direction = normalize(basis_.to_world(sample.wi));
  WideRgb carried = packet_.throughput * sample.weight;
  const Mask is_diffuse = choose_diffuse(sample, carried);
  const Floats survival = packet_.survival(carried, ior_along(direction));
  const PerLane<Throughput> throughput = packet_.rounded(frame_, carried / survival);
  const WideRay rays = spawn(direction);
  const Floats cone_spread = packet_.spread_after(sample.roughness);

  const Mask goes_on = (sample.enters || normals_agree(direction, sample.wi)) &&
                       !is_black(carried) && is_finite(carried) && u[3] < survival;
  const Mask crosses = sample.straight && !strips_;
  const Mask charged =
      Mask(frame_.media.scatter()) || bsdf_.spreads() || (glowing && 0 < packet_.bounce);
  for (const int lane : goes_on&& crosses) cross_pane(lane, throughput[lane], charged[lane]);
  std::optional<PerLane<PathStates>> states;
  if (frame_.film.paths()) states = states_after(goes_on, sample, is_diffuse);
  Floats specular = 0;
  if (frame_.lights.has_lobe_factors()) {
    specular = select(
        sample.pdf > 0,
        specular_share(bsdf_.evaluate(sample.wi).value, bsdf_.evaluate_diffuse(sample.wi)), 0);
  }
  for (const int lane : goes_on && !crosses && !sample.enters) {
    PathRay& next = packet_.scatter_on(lane);
    next.specular_share = static_cast<uint8_t>(specular[lane]);
    next.leaves_fibre = hair_[lane];
    copy_lane(rays, lane, next.ray);
    next.throughput = throughput[lane];
    next.pdf = ShortFloat(sample.pdf[lane]);
    next.cone_width = ShortFloat(packet_.cone_width[lane]);
    next.cone_spread = ShortFloat(cone_spread[lane]);
    next.receiver_normal = static_cast<uint16_t>(receiver_normal_[lane]);
    next.unlinked = static_cast<LinkClass>(unlinked_[lane]);
    if (states) next.states = (*states)[lane];
    if (frame_.objects.has_forks()) next.lobe = sight_of(is_diffuse[lane], sample.wi.z[lane]);
    if (const SolidStack& solids = packet_.paths[lane]->solids; !solids.empty())
      next.solids = solids;
    if (changes_solids(lane, sample.wi.z[lane])) cross_solid(lane, next.solids);
    if (frame_.has_unshaded_lights)
      next.counted_lights = counted_toward(lane, sample.wi.z[lane], sample.pdf[lane] > 0);
  }
  if (!any(sample.enters)) return false;
  const Mask entering = goes_on && sample.enters &&
                        gather([&](int lane) { return packet_.paths[lane]->has_room_to_count(); });
  for (const int lane : entering) go_under(lane, in_lane(direction, lane), throughput[lane]);
  return entering;
}

// A direction that is under the shading normal, but not under the triangle, is mirrored in that.
void Vertices::go_under(int lane, Vec3f direction, Throughput throughput) const {
  const PathRay& path = *packet_.paths[lane];
  const Vec3f outward = in_lane(point_.normal, lane) * side_[lane];
  PathRay& next = packet_.landings[lane]->scatter_on(VertexKind::kWalk);
  next.ray.direction = direction - outward * (2 * max(dot(direction, outward), 0.0f));
  next.throughput = throughput;
  next.cone_width = ShortFloat(packet_.cone_width[lane]);
  next.cone_spread = path.cone_spread;
  next.solids = path.solids;
  next.unlinked = static_cast<LinkClass>(unlinked_[lane]);
  next.states = frame_.states_after(path, PathEvent::kSubsurface);
}

Mask Vertices::panes() const { return !is_black(bsdf_.straight_through()); }

void Vertices::cross_panes(Mask lanes, Floats weight) const {
  const WideRgb carried =
      packet_.throughput * bsdf_.straight_through() * (packet_.unscattered * weight);
  const PerLane<Throughput> throughput = Throughput::each_of(carried);
  for (const int lane : lanes && !is_black(carried)) cross_pane(lane, throughput[lane], false);
}

// Light sampling saw through the pane, so a path that competed with it goes on doing so, and the
// pane is no event to either. Nor is a light that a ray goes through, or glass that is outranked.
void Vertices::cross_pane(int lane, Throughput throughput, bool is_charged) const {
  const PathRay& path = *packet_.paths[lane];
  if (!path.has_room_to_count()) return;
  const Ray ray = in_lane(spawn(packet_.ray.direction), lane);
  PathRay& next = packet_.result(lane).next.emplace(beyond_pane(frame_, path, ray, throughput));
  if (is_charged) ++next.charged_panes;
  if (packet_.result(lane).passes_cut) next.is_past_cut = true;
  if (changes_solids(lane, -1)) cross_solid(lane, next.solids);
  const bool is_unseen =
      packet_.landings[lane]->hit.kind == Hit::Kind::kClearLight || solids_.outranked[lane];
  if (path.role == PathRay::Role::kPath && path.kind() != RayKind::kSpread && !is_unseen)
    next.states = frame_.states_after(path, PathEvent::kSmoothGlass);
  if (frame_.objects.has_forks() && path.role == PathRay::Role::kPath &&
      path.kind() != RayKind::kSpread && (!is_unseen || path.bounce == 0))
    next.lobe = Sight::kRefraction;
  next.cone_width = ShortFloat(packet_.cone_width[lane]);
}

// `height` is negative for a ray that goes through.
bool Vertices::changes_solids(int lane, float height) const {
  return height < 0 && !solids_.inside[lane].is_air();
}

void Vertices::cross_solid(int lane, SolidStack& stack) const {
  frame_.objects.solids().cross(stack, solids_.inside[lane], side_[lane] > 0);
}

// Whether a ray goes into solid glass, or stays in it.
bool Vertices::heads_inside(int lane, float height) const {
  return parameters_[lane].transmission_weight > 0 && parameters_[lane].thin_walled == 0 &&
         !strips_[lane] && height * side_[lane] < 0;
}

// Those of the path's counted lights that this object does not shade either.
CountedLights Vertices::counted_through(int lane) const {
  return frame_.objects.through(packet_.paths[lane]->counted_lights,
                                static_cast<LinkClass>(unblocked_[lane]));
}

// Whether a direction goes through glass, toward a light that is among those.
bool Vertices::is_counted_through(int lane, float height, const LightTraits& light) const {
  return height < 0 && bsdf_.spreads()[lane] && parameters_[lane].transmission_weight > 0 &&
         frame_.objects.is_counted(light, counted_through(lane));
}

// A ray that rough glass spreads inward has yet to be refracted on its way out. The light that was
// sampled here is no substitute for what it will find there.
CountedLights Vertices::counted_toward(int lane, float height, bool is_spread) const {
  if (!is_spread || heads_inside(lane, height))
    return height < 0 ? counted_through(lane) : CountedLights{};
  return is_counted_through(lane, height, {}) ? frame_.objects.every_light()
                                              : CountedLights::just_sampled();
}

WideVec3 Vertices::local_wo() const {
  const WideVec3 wo = basis_.to_local(-packet_.ray.direction);
  return {wo.x, wo.y, max(0x1p-20f, wo.z)};
}

std::array<Floats, 4> Vertices::draw(uint32_t first_group) const {
  return sampler_.draw(packet_.numbers(first_group));
}

// Throughput drops by the square of this inside a solid, but comes back on the way out.
Floats Vertices::ior_along(const WideVec3& direction) const {
  return solids_.outer_iors * select(dot(direction, point_.normal) >= 0, 1,
                                     select(side_ > 0, bsdf_.eta(), 1 / bsdf_.eta()));
}

// Light must not leak through a surface that the shading normal takes for a reflection.
Mask Vertices::normals_agree(const WideVec3& world, const WideVec3& local) const {
  return hair_ || dot(world, point_.normal) * side_ * local.z > 0;
}

}  // namespace ferry

#include "harbor/modelling/patterns.h"

#include "harbor/modelling/noise.h"

namespace ferry::harbor::patterns {
namespace {

// How bricks, tiles or boards are laid.
struct Bond {
  int across;
  int up;
  float stagger;  // How far a course may be shifted, in units.
  float joint;    // Its width, as a share of a course's height.
};

// The unit under a texel.
struct Unit {
  float face;  // 0 in a joint, 1 clear of it.
  float tone;  // Random numbers in [0, 1),
  float hue;   // each the same all over the unit.
  float x, y;  // Within the unit.
};

Unit lay(const Texel& texel, const Bond& bond) {
  const float height = texel.v * bond.up;
  const auto course = static_cast<int>(height);
  const float shift = 0.5f * (course & 1) + 0.4f * unit_float(scramble(texel.seed + course));
  const float along = texel.u * bond.across + shift * bond.stagger;
  const auto place = static_cast<int>(along);
  const uint64_t bits =
      scramble(texel.seed ^ (course * 4096 + (place < bond.across ? place : 0) + 1) << 8);

  const float x = along - place;
  const float y = height - course;
  const float edge = min(min(x, 1 - x) * bond.up / bond.across, min(y, 1 - y));
  const float resolved = ramp(1.5f, 4, texel.side / max(bond.up, bond.across));
  const float face = mix(1 - bond.joint, ramp(0, bond.joint, edge), resolved);
  return {face, unit_float(bits), unit_float(bits << 24), x, y};
}

// Darkens by blotches of damp and by streaks of rain.
Rgb weathered(Rgb color, const Texel& texel, float amount) {
  const float dirt = ramp(0.45f, 0.95f, 0.55f * texel.broad + 0.55f * texel.streaks);
  return mix(color, color * Rgb{0.42f, 0.39f, 0.34f}, dirt * amount) * (0.86f + 0.28f * texel.fine);
}

}  // namespace

Rgba plaster(const Texel& texel) {
  const Rgb coat = Rgb::gray(0.84f + 0.16f * ramp(0.65f, 0.3f, texel.broad));
  const float fallen = ramp(0.75f, 0.77f, texel.broad + 0.3f * (texel.fine - 0.5f));
  if (fallen == 0) return {weathered(coat, texel, 0.9f), 0.7f + 0.2f * texel.fine};
  const Unit unit = lay(texel, {28, 72, 1, 0.2f});
  const Rgb bare =
      mix(Rgb::gray(0.7f), Rgb{0.62f, 0.42f, 0.36f} * (0.7f + 0.5f * unit.tone), unit.face);
  return {weathered(mix(coat, bare, fallen), texel, 0.9f), mix(0.8f, 0.3f * unit.face, fallen)};
}

Rgba limewash(const Texel& texel) {
  const Unit unit = lay(texel, {14, 30, 1, 0.08f});
  const float tone = 0.92f + 0.04f * unit.face + 0.04f * texel.broad + 0.02f * unit.tone;
  return {Rgb::gray(tone), unit.face * (0.6f + 0.4f * texel.fine)};
}

Rgba brick(const Texel& texel) {
  const Unit unit = lay(texel, {18, 52, 1, 0.2f});
  const Rgb clay = mix(Rgb{0.6f, 0.22f, 0.12f}, Rgb{0.7f, 0.38f, 0.2f}, unit.hue);
  const Rgb color = mix(Rgb{0.66f, 0.6f, 0.5f}, clay * (0.6f + 0.5f * unit.tone), unit.face);
  return {weathered(color, texel, 1), unit.face * (0.6f + 0.4f * texel.fine)};
}

Rgba ashlar(const Texel& texel) {
  const Unit unit = lay(texel, {7, 16, 1, 0.07f});
  const Rgb stone = mix(Rgb{1, 0.96f, 0.88f}, Rgb::gray(0.95f), unit.hue);
  const Rgb color = stone * ((0.76f + 0.24f * unit.tone) * (0.5f + 0.5f * unit.face));
  return {weathered(color, texel, 1), unit.face * (0.5f + 0.5f * texel.fine)};
}

Rgba roof_tiles(const Texel& texel) {
  const Unit unit = lay(texel, {20, 16, 0, 0.1f});
  const Rgb clay = mix(Rgb{0.95f, 0.8f, 0.75f}, Rgb{1, 1, 0.95f}, unit.hue);
  const Rgb color = clay * ((0.6f + 0.4f * unit.tone) * (0.6f + 0.4f * unit.face));
  const float lichen = ramp(0.6f, 0.8f, 0.6f * texel.broad + 0.5f * texel.fine);
  return {weathered(mix(color, Rgb{0.6f, 0.95f, 0.8f}, 0.6f * lichen), texel, 0.8f), 1 - unit.y};
}

Rgba cobbles(const Texel& texel) {
  const Unit unit = lay(texel, {22, 32, 1, 0.22f + 0.2f * (texel.fine - 0.5f)});
  const Rgb stone = mix(Rgb{1, 0.9f, 0.8f}, Rgb{0.85f, 0.9f, 0.95f}, unit.hue);
  const float dome = 1 - square(2 * unit.x - 1) * 0.2f - square(2 * unit.y - 1) * 0.2f;
  const float wear = (0.6f + 0.4f * unit.tone) * (0.75f + 0.4f * texel.broad);
  return {stone * (wear * (0.45f + 0.55f * unit.face)),
          unit.face * dome * (0.8f + 0.2f * unit.hue)};
}

Rgba flagstones(const Texel& texel) {
  const Unit unit = lay(texel, {7, 10, 1, 0.035f});
  const Rgb stone = mix(Rgb{1, 0.95f, 0.87f}, Rgb::gray(0.97f), unit.hue);
  const float wear =
      (0.88f + 0.12f * unit.tone) * (0.85f + 0.15f * texel.broad + 0.15f * texel.fine);
  return {stone * (wear * (0.45f + 0.55f * unit.face)), unit.face * (0.7f + 0.3f * texel.fine)};
}

Rgba planks(const Texel& texel) {
  // Boards run along u, so the streaks make their grain only if the image is read sideways.
  Texel sideways = texel;
  std::swap(sideways.u, sideways.v);
  const Unit unit = lay(sideways, {2, 20, 1, 0.1f});
  const float grain = 0.55f + 0.5f * texel.streaks + 0.25f * unit.tone;
  const Rgb wood = mix(Rgb{1, 0.95f, 0.88f}, Rgb::gray(0.8f), ramp(0.5f, 0.8f, texel.broad));
  return {wood * (grain * (0.4f + 0.6f * unit.face)), unit.face * (0.7f + 0.3f * texel.streaks)};
}

Rgba steel(const Texel& texel) {
  const float rust =
      ramp(0.66f, 0.8f, 0.45f * texel.broad + 0.45f * texel.streaks + 0.2f * texel.fine);
  const Rgb paint = weathered(Rgb::gray(0.95f), texel, 0.5f);
  return {mix(paint, Rgb{0.5f, 0.2f, 0.08f} * (0.5f + texel.fine), rust), 0.8f - rust * texel.fine};
}

Rgba canvas(const Texel& texel) {
  const Unit cloth = lay(texel, {10, 1, 0, 0.006f});
  const float tone = (0.92f + 0.08f * cloth.tone) * (0.8f + 0.2f * cloth.face);
  return {weathered(Rgb::gray(tone), texel, 0.35f), texel.fine};
}

Rgba scrub(const Texel& texel) {
  const Rgb grass =
      mix(Rgb{0.5f, 0.58f, 0.24f}, Rgb{0.9f, 0.78f, 0.44f}, ramp(0.4f, 0.75f, texel.broad));
  const float bushes = ramp(0.46f, 0.56f, texel.fine + 0.6f * (0.5f - texel.broad));
  return {mix(grass * (0.99f + 0.02f * texel.streaks), Rgb{0.2f, 0.32f, 0.14f}, bushes),
          bushes * texel.fine};
}

Rgba ripples(const Texel& texel) {
  const float across = 0.5f + 0.5f * (texel.broad - 0.5f) + 0.3f * (texel.fine - 0.5f);
  return {{across, 0.5f + 0.8f * (texel.fine - 0.5f), 1}, 1};
}

}  // namespace ferry::harbor::patterns

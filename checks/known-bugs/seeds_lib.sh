# Asks about each SEED:MOMENT of `sim generate`, and exits 1 at the first wrong answer.
ask_seeds() {
  local each said
  for each; do
    said=$(./fabricwise sim generate --seed "${each%:*}" --moment "${each#*:}") && continue
    grep -m1 ': wrong: ' <<<"$said" && exit 1
    exit 2
  done
}

package io.fabricwise.model.api;

import java.time.Instant;

/** A link that signs a reader in to the page, once. */
public record SignInLink(String url, Instant expires) {}
